package node

import (
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/tip"
)

func TestADoubtedTransactionIsKeptThoughTheApplicationsMempoolIsFull(t *testing.T) {
	people, small := population.New(3, 2, 0), mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(1))
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetMempool(small))
	require.NoError(t, err)
	state, params := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(t, err)
	admitted := newAdmissions(server.NewCometABCIWrapper(app))
	admitted.lastBlock = func() tip.Block { return tip.Block{Height: app.LastBlockHeight()} }

	tx := cmttypes.Tx(larkspurtest.Payment(t, people, 0, 1, 0))
	for _, kind := range []abci.CheckTxType{abci.CheckTxType_New, abci.CheckTxType_Recheck} {
		_, err = app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: app.LastBlockHeight() + 1})
		require.NoError(t, err)
		_, err = app.Commit()
		require.NoError(t, err)
		verdict, err := admitted.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: tx, Type: kind})
		require.NoError(t, err)
		require.Zero(t, verdict.Code, verdict.Log)
		admitted.doubt(cmttypes.Txs{tx})
	}
	require.True(t, admitted.has(tx.Key()))
}
