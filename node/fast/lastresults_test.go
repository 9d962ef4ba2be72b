package fast

import (
	"context"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/results"
)

type appThatReturns struct {
	abci.BaseApplication
	results *abci.ResponseFinalizeBlock
}

func (a appThatReturns) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return a.results, nil
}

type oneBlock struct{ sm.BlockStore }

func (oneBlock) Base() int64   { return 1 }
func (oneBlock) Height() int64 { return 1 }

func TestTheLastResultsAreGivenFromMemoryAsTheDiskWouldGiveThem(t *testing.T) {
	hollow := []abci.Event{{}, {Type: "a", Attributes: []abci.EventAttribute{}}}
	for _, executed := range []*abci.ResponseFinalizeBlock{
		{AppHash: []byte{1}, TxResults: []*abci.ExecTxResult{}, Events: []abci.Event{}, ValidatorUpdates: []abci.ValidatorUpdate{}},
		{
			AppHash: []byte{1}, Events: hollow, TxResults: []*abci.ExecTxResult{{}, {Data: []byte{}, Events: []abci.Event{}}, {Data: []byte{1}, Events: hollow}},
			ValidatorUpdates:      []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 5)},
			ConsensusParamUpdates: new(cmttypes.DefaultConsensusParams().ToProto()),
		},
	} {
		app, disk := &lastResults{Application: appThatReturns{results: executed}}, sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
		_, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1})
		require.NoError(t, err)
		require.NoError(t, disk.SaveFinalizeBlockResponse(1, executed))

		want, err := encoder((&rpccore.Environment{StateStore: disk, BlockStore: oneBlock{}}).BlockResults, results.Encode)(1)
		require.NoError(t, err)
		got, err := encoder(routesWithLast{app: app}.BlockResults, results.Encode)(1)
		require.NoError(t, err)
		require.Equal(t, string(want), string(got))
	}
}
