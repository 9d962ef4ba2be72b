//go:build ignore

package decided

import (
	"context"
	"errors"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/module/reindex"
)

// MayBeRefused is true from CometBFT 0.39 on.
const MayBeRefused = true

// Apply comes before CometBFT starts. It opens databases, so give the node the provider that it returns.
func Apply(ctx context.Context, c *config.Config, app abci.Application, databases config.DBProvider) (config.DBProvider, error) {
	d := &disk{c, databases, map[string]dbm.DB{}}
	_, err := d.apply(ctx, app, func(*types.Block, *abci.ResponseFinalizeBlock) error { return nil })
	return d.open, err
}

// ApplyOnDisk is [Apply] for a CometBFT that opens its own databases. It also puts the block in CometBFT's index.
func ApplyOnDisk(ctx context.Context, c *config.Config, app abci.Application) (applied bool, err error) {
	d := &disk{c, config.DefaultDBProvider, map[string]dbm.DB{}}
	applied, err = d.apply(ctx, app, d.index)
	for _, db := range d.opened {
		err = errors.Join(err, db.Close())
	}
	return applied, err
}

// A disk opens each of a node's databases once.
type disk struct {
	config   *config.Config
	provider config.DBProvider
	opened   map[string]dbm.DB
}

func (d *disk) open(wanted *config.DBContext) (dbm.DB, error) {
	if db := d.opened[wanted.ID]; db != nil {
		return db, nil
	}
	db, err := d.provider(wanted)
	if err == nil {
		d.opened[wanted.ID] = db
	}
	return db, err
}

func (d *disk) named(id string) (dbm.DB, error) {
	return d.open(&config.DBContext{ID: id, Config: d.config})
}

func (d *disk) apply(ctx context.Context, app abci.Application, show func(*types.Block, *abci.ResponseFinalizeBlock) error) (applied bool, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("apply the block that an earlier release of CometBFT decided: %w", err)
		}
	}()
	blockDB, err := d.named("blockstore")
	if err != nil {
		return false, err
	}
	stateDB, err := d.named("state")
	if err != nil {
		return false, err
	}
	blocks, states := store.NewBlockStore(blockDB), sm.NewStore(stateDB, sm.StoreOptions{DiscardABCIResponses: d.config.Storage.DiscardABCIResponses})
	state, err := states.Load()
	height := state.LastBlockHeight + 1
	if err != nil || state.LastBlockHeight == 0 || blocks.Height() != height {
		return false, err
	}
	block := blocks.LoadBlock(height)
	if block == nil {
		return false, nil
	}
	if median, err := sm.MedianTime(block.LastCommit, state.LastValidators); err != nil || median.Equal(block.Time) {
		return false, err
	}
	info, err := app.Info(ctx, proxy.RequestInfo)
	switch {
	case err != nil:
		return false, err
	case info.LastBlockHeight == height: // the node died after the application's commit
		results, err := states.LoadLastFinalizeBlockResponse(height)
		if err != nil {
			return false, err
		}
		app = executed{results: results}
	case info.LastBlockHeight != state.LastBlockHeight:
		return false, nil
	}
	evidenceDB, err := d.named("evidence")
	if err != nil {
		return false, err
	}
	pool, err := evidence.NewPool(evidenceDB, states, blocks) // or the block's evidence would be proposed again
	if err != nil {
		return false, err
	}
	app = shown{app, func(results *abci.ResponseFinalizeBlock) error { return show(block, results) }}
	connection := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, app), proxy.NopMetrics())
	executor := sm.NewBlockExecutor(states, log.NewNopLogger(), connection, &mempool.NopMempool{}, pool, blocks)
	_, err = executor.ApplyVerifiedBlock(state, blocks.LoadBlockMeta(height).BlockID, block)
	return err == nil, err
}

func (d *disk) index(block *types.Block, results *abci.ResponseFinalizeBlock) error {
	index, err := reindex.Open(d.config, d.open, block.ChainID)
	if err != nil {
		return err
	}
	return index.Add(block, results)
}

// shown shows a block's results before anything is saved, so a node that dies meanwhile shows them again.
type shown struct {
	abci.Application
	show func(*abci.ResponseFinalizeBlock) error
}

func (s shown) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	results, err := s.Application.FinalizeBlock(ctx, req)
	if err != nil {
		return nil, err
	}
	return results, s.show(results)
}

// executed stands for an application that has committed the block already.
type executed struct {
	abci.BaseApplication
	results *abci.ResponseFinalizeBlock
}

func (e executed) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return e.results, nil
}
