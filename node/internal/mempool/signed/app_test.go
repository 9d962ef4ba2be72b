package signed_test

import (
	"context"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/internal/mempool/signed"
)

var people = population.New(1, 10, 0)

func signedBy(t testing.TB, from uint64, change func(*larkspurtest.Wallet)) []byte {
	wallet := larkspurtest.Wallet{
		Keys: []cryptotypes.PrivKey{people.Key(from)}, Mode: signing.SignMode_SIGN_MODE_DIRECT,
		ChainID: larkspurtest.ChainID, Number: population.AccountNumber(from), Gas: 200_000,
	}
	change(&wallet)
	return wallet.Tx(t, banktypes.NewMsgSend(people.Address(from), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))))
}

func genesis(t testing.TB) []byte {
	return larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState
}

// execute runs the first block of a Larkspur without package fastexec, whose ante handler is what own returns.
func execute(t testing.TB, state []byte, own func(*larkspur.App) sdk.AnteHandler, once bool, txs ...[]byte) (*larkspur.App, *abci.ResponseFinalizeBlock) {
	variant := &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		app.SetAnteHandler(own(app))
		return larkspur.Additions{}, nil
	}}
	app, err := variant.NewInMemory(larkspurtest.ChainID, "")
	require.NoError(t, err)
	if parts, _ := wired.Of(app); once {
		require.True(t, signed.VerifyOnce(parts.Ante))
	}
	params := cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	result, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1, Time: time.Unix(1, 0), Txs: txs})
	require.NoError(t, err)
	return app, result
}

// succeedAlike returns those transactions that succeed, once it has found that VerifyOnce changes nothing in the block's results.
func succeedAlike(t *testing.T, own func(*larkspur.App) sdk.AnteHandler, txs ...[]byte) (succeeded [][]byte) {
	state := genesis(t)
	signed.Forget()
	_, wanted := execute(t, state, own, false, txs...)
	require.False(t, signed.RemembersAny())
	for range 2 { // the second time from memory
		_, got := execute(t, state, own, true, txs...)
		require.Equal(t, wanted, got)
		require.True(t, signed.RemembersAny())
	}
	for i, result := range wanted.TxResults {
		if result.IsOK() {
			succeeded = append(succeeded, txs[i])
		}
	}
	return succeeded
}

func TestAnyApplicationIsSparedOnlyGoodSignatures(t *testing.T) {
	send := func(from uint64, change func(*larkspurtest.Wallet)) []byte { return signedBy(t, from, change) }
	amino := send(2, func(w *larkspurtest.Wallet) { w.Mode = signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON })
	good := send(1, func(*larkspurtest.Wallet) {})
	next := send(1, func(w *larkspurtest.Wallet) { w.Sequence++ })
	txs := [][]byte{
		larkspurtest.Copied(t, good, func(raw *txtypes.TxRaw) { // as good to the curve, but not to the SDK
			var s secp256k1.ModNScalar
			s.SetByteSlice(raw.Signatures[0][32:])
			s.Negate().PutBytesUnchecked(raw.Signatures[0][32:])
		}),
		good,
		larkspurtest.Copied(t, next, func(raw *txtypes.TxRaw) { raw.Signatures[0][7]++ }),
		larkspurtest.Copied(t, next, func(raw *txtypes.TxRaw) { raw.Signatures[0] = append(raw.Signatures[0], 0) }),
		send(1, func(w *larkspurtest.Wallet) { w.Sequence, w.Keys[0] = 1, people.Key(9) }), // whose key is on record by now
		send(2, func(w *larkspurtest.Wallet) { w.Keys[0] = people.Key(9) }),
		send(2, func(w *larkspurtest.Wallet) { w.Number++ }),
		send(2, func(w *larkspurtest.Wallet) { w.ChainID = "other" }),
		amino,
		next,
	}
	require.Equal(t, [][]byte{good, amino, next}, succeedAlike(t, (*larkspur.App).AnteHandler, txs...))
}

// secondFactor refuses account 1, unless it is told that signatures are not to be checked.
type secondFactor struct{}

func (secondFactor) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	if ctx.IsSigverifyTx() && people.Address(1).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer())) {
		return ctx, sdkerrors.ErrUnauthorized
	}
	return next(ctx, tx, simulate)
}

// rotated has another key for account 2, and another number for account 3, than x/auth has.
type rotated struct{ ante.AccountKeeper }

func (r rotated) GetAccount(ctx context.Context, address sdk.AccAddress) sdk.AccountI {
	account := r.AccountKeeper.GetAccount(ctx, address)
	if address.Equals(people.Address(2)) {
		_ = account.SetPubKey(people.Key(9).PubKey())
	} else if address.Equals(people.Address(3)) {
		_ = account.SetAccountNumber(1 << 40)
	}
	return account
}

func TestAChainsOwnRulesForSignaturesStillHold(t *testing.T) {
	var txs [][]byte
	for from := range uint64(4) {
		txs = append(txs, signedBy(t, from+1, func(*larkspurtest.Wallet) {}))
	}
	own := func(app *larkspur.App) sdk.AnteHandler {
		return sdk.ChainAnteDecorators(ante.NewSetUpContextDecorator(), secondFactor{}, ante.NewSetPubKeyDecorator(app.AccountKeeper),
			ante.NewSigVerificationDecorator(app.AccountKeeper, app.TxConfig.SignModeHandler()), // so that each is remembered as good
			ante.NewSigVerificationDecorator(rotated{app.AccountKeeper}, app.TxConfig.SignModeHandler()))
	}
	require.Equal(t, txs[3:], succeedAlike(t, own, txs...))
}

// BenchmarkAnte runs the SDK's whole handler on a payment whose signature has been seen before.
func BenchmarkAnte(b *testing.B) {
	for _, way := range []string{"verified", "remembered", "skipped"} {
		b.Run(way, func(b *testing.B) {
			app, _ := execute(b, genesis(b), (*larkspur.App).AnteHandler, way == "remembered")
			_, err := app.Commit()
			require.NoError(b, err)
			encoded := signedBy(b, 1, func(*larkspurtest.Wallet) {})
			tx, err := app.TxDecode(encoded)
			require.NoError(b, err)
			for b.Loop() {
				ctx, _ := app.GetContextForCheckTx(encoded).WithIsSigverifyTx(way != "skipped").CacheContext()
				_, err := app.AnteHandler()(ctx, tx, false)
				require.NoError(b, err)
			}
		})
	}
}
