package signed_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool/signed"
)

func TestAnyApplicationIsSparedOnlyGoodSignatures(t *testing.T) {
	people := population.New(1, 10, 0)
	send := func(from uint64, change func(*larkspurtest.Wallet)) []byte {
		wallet := larkspurtest.Wallet{
			Keys: []cryptotypes.PrivKey{people.Key(from)}, Mode: signing.SignMode_SIGN_MODE_DIRECT,
			ChainID: larkspurtest.ChainID, Number: population.AccountNumber(from), Gas: 200_000,
		}
		change(&wallet)
		return wallet.Tx(t, banktypes.NewMsgSend(people.Address(from), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))))
	}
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
		send(2, func(w *larkspurtest.Wallet) { w.Mode = signing.SignMode_SIGN_MODE_LEGACY_AMINO_JSON }),
		next,
	}

	state, params := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	execute := func(once bool) (result *abci.ResponseFinalizeBlock, spared [][]byte) {
		app, err := larkspur.NewInMemory(larkspurtest.ChainID)
		require.NoError(t, err)
		require.NoError(t, cosmos.WrapAnte(app.BaseApp, func(own sdk.AnteHandler) sdk.AnteHandler {
			return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
				if !ctx.IsZero() && !ctx.IsSigverifyTx() {
					spared = append(spared, ctx.TxBytes())
				}
				return own(ctx, tx, simulate)
			}
		}))
		if once {
			require.NoError(t, signed.VerifyOnce(app))
		}
		_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
		require.NoError(t, err)
		result, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1, Time: time.Unix(1, 0), Txs: txs})
		require.NoError(t, err)
		return result, spared
	}
	wanted, none := execute(false)
	got, spared := execute(true)
	require.Equal(t, wanted, got)
	require.Empty(t, none)
	require.Equal(t, [][]byte{good, next}, spared)
}
