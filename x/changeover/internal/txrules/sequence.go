package txrules

import (
	"slices"

	errorsmod "cosmossdk.io/errors"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/module/family"
)

// sequences uses up those of a transaction that the chain's ante handler has failed.
type sequences struct {
	// advance is the SDK's own steps for keys, signatures and sequences, and none for fees. It fails unless every signer has
	// signed this very transaction at its next sequence. It fails too for one that is malformed or has expired: that
	// can never run anyway, and must not take the sequence from the one that its wallet has signed in its place.
	advance sdk.AnteHandler
	// keyRevoked may be nil.
	keyRevoked func(sdk.Context, sdk.AccAddress) bool
}

func newSequences(cdc codec.Codec, accounts ante.AccountKeeper, keyRevoked func(sdk.Context, sdk.AccAddress) bool) (sequences, error) {
	modes, err := authtx.NewSigningHandlerMap(authtx.ConfigOptions{SigningContext: cdc.InterfaceRegistry().SigningContext()})
	return sequences{sdk.ChainAnteDecorators(
		ante.NewValidateBasicDecorator(),
		ante.NewTxTimeoutHeightDecorator(),
		ante.NewSetPubKeyDecorator(accounts),
		ante.NewValidateSigCountDecorator(accounts),
		ante.NewSigGasConsumeDecorator(accounts, chargeAnyKey),
		ante.NewSigVerificationDecorator(accounts, modes),
		ante.NewIncrementSequenceDecorator(accounts),
	), keyRevoked}, err
}

// chargeAnyKey lets through a kind of key that only the chain knows.
func chargeAnyKey(meter storetypes.GasMeter, signature signing.SignatureV2, params authtypes.Params) error {
	if ante.DefaultSigVerificationGasConsumer(meter, signature, params) != nil {
		meter.ConsumeGas(params.SigVerifyCostSecp256k1, "ante verify")
	}
	return nil
}

// useUp is given the branch that BaseApp made for the ante handler, with nothing written to it.
// BaseApp drops that branch after a failure, so this writes it through. Owed is the gas that BaseApp will charge the block afterwards.
func (s sequences) useUp(ctx sdk.Context, tx sdk.Tx, failure error, owed storetypes.Gas) (used bool) {
	defer func() { _ = recover() }() // a transaction that the SDK cannot read, or that finds no block gas, keeps its sequence
	branch, ok := ctx.MultiStore().(storetypes.CacheMultiStore)
	if !ok || errorsmod.IsOf(failure, sdkerrors.ErrUnauthorized, sdkerrors.ErrInvalidPubKey) { // the chain decides who may sign
		return false
	}
	meter := meterFor(ctx, tx)
	metered := ctx.WithGasMeter(meter).WithEventManager(sdk.NewEventManager())
	err := s.checkRevocations(metered, tx)
	if err == nil {
		_, err = s.advance(metered, tx, false)
	}
	// Nobody pays for this work, so the block's limit must bound it.
	block := ctx.BlockGasMeter()
	if block.ConsumeGas(meter.GasConsumed(), "failed transaction's sequence"); err != nil {
		return false
	}
	// If what is owed overran the block's gas, BaseApp would give an error of its own, which would not say that the sequence is used.
	block.ConsumeGas(owed, "failed transaction")
	block.RefundGas(owed, "failed transaction")
	branch.Write()
	return true
}

func (s sequences) checkRevocations(ctx sdk.Context, tx sdk.Tx) error {
	signed, ok := tx.(authsigning.SigVerifiableTx)
	if !ok || s.keyRevoked == nil {
		return nil
	}
	signers, err := signed.GetSigners()
	if slices.ContainsFunc(signers, func(signer []byte) bool { return s.keyRevoked(ctx, signer) }) {
		return sdkerrors.ErrUnauthorized
	}
	return err
}

// meterFor is a fresh one, since the transaction's own may have run out.
//
// From SDK 0.54 on a block has no meter by default, and its transactions may run side by side. So each gets the gas that it has
// taken of the block, or else the nth gets an nth of the block's. Together, those can be only a few times the block's limit.
func meterFor(ctx sdk.Context, tx sdk.Tx) storetypes.GasMeter {
	limit := ctx.ConsensusParams().Block.GetMaxGas()
	declared, hasGas := tx.(sdk.FeeTx)
	if ctx.BlockGasMeter().Limit() != 0 || limit <= 0 || !hasGas {
		return storetypes.NewInfiniteGasMeter()
	}
	return storetypes.NewGasMeter(max(declared.GetGas(), uint64(limit)/uint64(max(1, family.TxIndex(ctx)+1))))
}
