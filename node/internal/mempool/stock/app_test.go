package stock

import (
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

func TestADoubtedTransactionIsKeptThoughTheApplicationsMempoolIsFull(t *testing.T) {
	people, small := population.New(3, 2, 0), mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(1))
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetMempool(small))
	require.NoError(t, err)
	state, params := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	checked := &checkedApp{Application: server.NewCometABCIWrapper(app)}

	tx := cmttypes.Tx(larkspurtest.Payment(t, people, 0, 1, 0))
	for _, kind := range []abci.CheckTxType{abci.CheckTxType_New, abci.CheckTxType_Recheck} {
		_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: app.LastBlockHeight() + 1})
		require.NoError(t, err)
		_, err = app.Commit()
		require.NoError(t, err)
		verdict, err := checked.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: tx, Type: kind})
		require.NoError(t, err)
		require.Zero(t, verdict.Code, verdict.Log)
		checked.doubt(cmttypes.Txs{tx})
	}
}

// Between a commit and its recheck, a transaction that waits passes as if it were new.
func TestAQuestionTakesNothingThatWaitsOutOfTheApplicationsMempool(t *testing.T) {
	people, own := population.New(7, 10, 0), mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(10))
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetMempool(own))
	require.NoError(t, err)
	genesis := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey())
	_, err = app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, AppStateBytes: genesis.AppState, InitialHeight: 1, ConsensusParams: new(cmttypes.DefaultConsensusParams().ToProto()),
	})
	require.NoError(t, err)
	send := banktypes.NewMsgSend(people.Address(1), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
	tx, answerer := larkspurtest.Tx(t, people, 1, 0, send), &checkedApp{Application: server.NewCometABCIWrapper(app), built: app}

	admit := func(tx []byte) (*abci.ResponseCheckTx, error) {
		return answerer.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: tx})
	}
	for i, check := range []func([]byte) (*abci.ResponseCheckTx, error){admit, answerer.ask} {
		_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: int64(i + 1)})
		require.NoError(t, err)
		_, err = app.Commit()
		require.NoError(t, err)
		verdict, err := check(tx)
		require.NoError(t, err)
		require.Zero(t, verdict.Code, verdict.Log)
		require.Equal(t, 1, own.CountTx())
	}
}

// uncounted does not count what it has queued, as an EVM's mempool may not.
type uncounted struct{ mempool.Mempool }

func (uncounted) CountTx() int { return 0 }

func TestAQuestionIsNeverShownToTheApplicationsMempool(t *testing.T) {
	people, own := population.New(3, 2, 0), uncounted{mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(10))}
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetMempool(own))
	require.NoError(t, err)
	state, params := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 1})
	require.NoError(t, err)
	_, err = app.Commit()
	require.NoError(t, err)
	for sequence := range uint64(2) {
		verdict, err := (&checkedApp{Application: server.NewCometABCIWrapper(app), built: app}).ask(larkspurtest.Payment(t, people, 0, 1, sequence))
		require.NoError(t, err)
		require.Equal(t, sequence == 0, verdict.IsOK(), verdict.Log)
	}
	require.Zero(t, own.Mempool.CountTx())
}
