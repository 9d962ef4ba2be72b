package fast

import (
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkmempool "github.com/cosmos/cosmos-sdk/types/mempool"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	mempool "example.org/changeover/node/internal/mempool/pool"
)

// Payments are checked again only after blocks have passed them over, and here no block would ever come.
func TestAPaymentThatWentBadCannotStallAChainThatRejectsBlocksForIt(t *testing.T) {
	strict := &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		app.SetProcessProposal(baseapp.NewDefaultProposalHandler(sdkmempool.DefaultPriorityMempool(), app.BaseApp).ProcessProposalHandler())
		return larkspur.Additions{}, nil
	}}
	app, err := strict.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	people := population.New(1, 3, 0)
	genesis := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey())
	_, err = app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, AppStateBytes: genesis.AppState, InitialHeight: 1, ConsensusParams: new(genesis.Consensus.Params.ToProto()),
	})
	require.NoError(t, err)
	pool, err := mempool.New(app.BaseApp, app.Codec, mempool.Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20})
	require.NoError(t, err)
	shared := share(server.NewCometABCIWrapper(app), app.BaseApp, pool)

	commit := func(txs ...[]byte) {
		_, err := shared.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: app.LastBlockHeight() + 1, Txs: txs})
		require.NoError(t, err)
		_, err = shared.Commit(t.Context(), &abci.RequestCommit{})
		require.NoError(t, err)
	}
	round := func() (txs [][]byte, accepted bool) {
		proposal, err := shared.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 3, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		verdict, err := shared.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 3, Txs: proposal.Txs})
		require.NoError(t, err)
		return proposal.Txs, verdict.IsAccepted()
	}
	commit()
	good := [][]byte{larkspurtest.Payment(t, people, 2, 0, 0), larkspurtest.Payment(t, people, 2, 0, 1)}
	for _, tx := range append([][]byte{larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1)}, good...) {
		require.NoError(t, pool.Submit(tx))
	}
	commit(larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(0), sdk.Coins{sdk.NewInt64Coin(larkspur.Denom, people.Balance)})))

	_, accepted := round()
	require.False(t, accepted, "account 1 can no longer pay its fee")
	txs, accepted := round()
	require.True(t, accepted)
	require.Equal(t, good, txs)
}
