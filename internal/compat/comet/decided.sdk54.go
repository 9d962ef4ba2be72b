//go:build ignore

package comet

import (
	"context"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
)

// ApplyDecidedBlock applies the block at which an upgrade stopped the node, if this release would refuse its time.
// CometBFT 0.38.27 changed how that is worked out, and 0.39.4 has only the older rule. The block was verified before it was stored.
//
// It opens two databases, so give the node the provider that it returns.
func ApplyDecidedBlock(ctx context.Context, c *config.Config, app abci.Application, databases config.DBProvider) (_ config.DBProvider, err error) {
	opened := map[string]dbm.DB{}
	for _, id := range []string{"blockstore", "state"} {
		if opened[id], err = databases(&config.DBContext{ID: id, Config: c}); err != nil {
			return nil, err
		}
	}
	states := NewStateStore(opened["state"], StateStoreOptions{DiscardABCIResponses: c.Storage.DiscardABCIResponses})
	if err := applyDecided(ctx, app, states, NewBlockStore(opened["blockstore"])); err != nil {
		return nil, fmt.Errorf("apply the block that an earlier release of CometBFT decided: %w", err)
	}
	return func(wanted *config.DBContext) (dbm.DB, error) {
		if db := opened[wanted.ID]; db != nil {
			return db, nil
		}
		return databases(wanted)
	}, nil
}

func applyDecided(ctx context.Context, app abci.Application, states StateStore, blocks *BlockStore) error {
	state, err := states.Load()
	height := state.LastBlockHeight + 1
	if err != nil || state.LastBlockHeight == 0 || blocks.Height() != height {
		return err
	}
	block := blocks.LoadBlock(height)
	if block == nil {
		return nil
	}
	if median, err := MedianTime(block.LastCommit, state.LastValidators); err != nil || median.Equal(block.Time) {
		return err
	}
	info, err := app.Info(ctx, proxy.RequestInfo)
	switch {
	case err != nil:
		return err
	case info.LastBlockHeight == height: // the node died after the application's commit
		results, err := states.LoadLastFinalizeBlockResponse(height)
		if err != nil {
			return err
		}
		app = executed{results: results}
	case info.LastBlockHeight != state.LastBlockHeight:
		return nil
	}
	connection := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, app), proxy.NopMetrics())
	executor := NewBlockExecutor(states, log.NewNopLogger(), connection, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, blocks)
	_, err = executor.ApplyVerifiedBlock(state, blocks.LoadBlockMeta(height).BlockID, block)
	return err
}

// executed stands for an application that has committed the block already.
type executed struct {
	abci.BaseApplication
	results *abci.ResponseFinalizeBlock
}

func (e executed) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return e.results, nil
}
