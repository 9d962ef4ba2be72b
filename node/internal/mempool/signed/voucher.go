package signed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"

	signingapi "cosmossdk.io/api/cosmos/tx/signing/v1beta1"
	storetypes "cosmossdk.io/store/types"
	txsigning "cosmossdk.io/x/tx/signing"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	"google.golang.org/protobuf/types/known/anypb"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/internal/recent"
)

// statelessModes are those in which what is signed depends on nothing but the transaction and its signer.
var statelessModes = map[signing.SignMode]signingapi.SignMode{
	signing.SignMode_SIGN_MODE_DIRECT:            signingapi.SignMode_SIGN_MODE_DIRECT,
	signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON: signingapi.SignMode_SIGN_MODE_LEGACY_AMINO_JSON,
}

// A Voucher checks the signatures of a decoded transaction, if they are plain secp256k1 ones.
type Voucher struct {
	account func(context.Context, sdk.AccAddress) sdk.AccountI
	modes   *txsigning.HandlerMap
	encode  sdk.TxEncoder
	vouched *recent.Set[[sha256.Size]byte] // so that what is signed need not be worked out again
}

// NewVoucher takes a function that returns an account, or nil for one that is not to be vouched for.
func NewVoucher(account func(context.Context, sdk.AccAddress) sdk.AccountI, modes *txsigning.HandlerMap, encode sdk.TxEncoder) *Voucher {
	return &Voucher{account, modes, encode, recent.New[[sha256.Size]byte](kept)}
}

type signer struct {
	address sdk.AccAddress
	number  uint64
	key     *secp256k1.PubKey
}

// Spare tells an ante handler not to check signatures that are known to be good. It charges for them all the same.
// It is only for a handler whose authors have said that it leaves out nothing else when IsSigverifyTx is false. [VerifyOnce] is for any.
func (s *Voucher) Spare(ante sdk.AnteHandler) sdk.AnteHandler {
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		// At height 0 the SDK takes every account's number to be 0.
		if simulate || ctx.IsReCheckTx() || !ctx.IsSigverifyTx() || ctx.BlockHeight() == 0 || !s.Vouch(ctx, tx) {
			return ante(ctx, tx, simulate)
		}
		ctx, err := ante(ctx.WithIsSigverifyTx(false), tx, simulate)
		return ctx.WithIsSigverifyTx(true), err
	}
}

// Vouch reports whether tx is certainly signed by its signers, as the state in ctx has them.
func (s *Voucher) Vouch(ctx sdk.Context, tx sdk.Tx) bool {
	defer func() { _ = recover() }() // the SDK meets the same panic, and says what it comes to
	whole, ok := tx.(authsigning.Tx)
	if !ok {
		return false
	}
	signers := s.signers(ctx.WithGasMeter(storetypes.NewInfiniteGasMeter()), whole)
	if len(signers) == 0 {
		return false
	}
	encoded, err := s.encode(tx) // the caller may have left none in ctx, or another transaction's
	if err != nil {
		return false
	}
	claim := claimOf(encoded, ctx.ChainID(), signers)
	if s.vouched.Has(claim) {
		return true
	}
	if !s.verify(ctx, whole, signers) {
		return false
	}
	s.vouched.Add(claim)
	return true
}

// claimOf covers all on which the validity of a transaction's signatures depends.
func claimOf(tx []byte, chainID string, signers []signer) [sha256.Size]byte {
	txHash := sha256.Sum256(tx)
	whole := append(make([]byte, 0, 128), txHash[:]...)
	for _, signer := range signers {
		whole = append(binary.BigEndian.AppendUint64(whole, signer.number), signer.key.Key...)
	}
	return sha256.Sum256(append(whole, chainID...))
}

// signers returns nil unless each has an account and a secp256k1 key.
func (s *Voucher) signers(ctx sdk.Context, tx authsigning.Tx) (signers []signer) {
	addresses, err := tx.GetSigners()
	if err != nil {
		return nil
	}
	offered, err := tx.GetPubKeys()
	if err != nil || len(offered) != len(addresses) {
		return nil
	}
	for i, address := range addresses {
		account := s.account(ctx, address)
		if account == nil {
			return nil
		}
		key := account.GetPubKey()
		if key == nil {
			key = offered[i]
		}
		plain, ok := key.(*secp256k1.PubKey)
		if !ok || len(plain.Key) != secp256k1.PubKeySize {
			return nil
		}
		signers = append(signers, signer{address, account.GetAccountNumber(), plain})
	}
	return signers
}

// verify does both things that the SDK leaves out when told that signatures are good: it matches
// each offered key to its address, and checks each signature.
func (s *Voucher) verify(ctx sdk.Context, tx authsigning.Tx, signers []signer) bool {
	all, err := family.SignaturesOf(tx)
	adaptable, ok := tx.(authsigning.V2AdaptableTx)
	if err != nil || !ok || len(all) != len(signers) {
		return false
	}
	data := adaptable.GetSigningTxData()
	for i, signature := range all {
		signer := signers[i]
		single, ok := signature.Data.(*signing.SingleSignatureData)
		if !ok || signature.PubKey != nil && !bytes.Equal(signature.PubKey.Address(), signer.address) {
			return false
		}
		mode, ok := statelessModes[single.SignMode]
		key, err := codectypes.NewAnyWithValue(signer.key)
		if !ok || err != nil {
			return false
		}
		message, err := s.modes.GetSignBytes(ctx, mode, txsigning.SignerData{
			Address: signer.address.String(), ChainID: ctx.ChainID(), AccountNumber: signer.number,
			Sequence: signature.Sequence, PubKey: &anypb.Any{TypeUrl: key.TypeUrl, Value: key.Value},
		}, data)
		if err != nil || !Verify(signer.key.Key, message, single.Signature) {
			return false
		}
	}
	return true
}
