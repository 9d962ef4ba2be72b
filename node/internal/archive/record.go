package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/compat/comet"
)

// Record wraps the application so that each block reaches the archive's disk before the application
// commits it. After a crash CometBFT replays whatever was not committed, so no block is missed.
func (a *Archive) Record(app abci.Application) abci.Application {
	return recorder{app, a}
}

type recorder struct {
	abci.Application
	archive *Archive
}

func (r recorder) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	results, err := r.Application.FinalizeBlock(ctx, block)
	if err != nil {
		return nil, err
	}
	if err := r.archive.record(block, results); err != nil {
		return nil, fmt.Errorf("archiving block %d: %w", block.Height, err)
	}
	return results, nil
}

// Commit lets nothing be pruned while the archive has yet to take in the oldest of the node's own blocks. On a chain
// that has just adopted the module, every other node is pruning the same ones.
func (r recorder) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := r.Application.Commit(ctx, req)
	if extent := r.archive.Extent(); err == nil && !extent.BlocksComplete && comet.LoadBlockStoreState(r.archive.comet.blockDB).Base < extent.Lowest {
		res.RetainHeight = 0
	}
	return res, err
}

// record saves the block's packet events, and its parent's light block, whose commit it carries.
func (a *Archive) record(block *abci.RequestFinalizeBlock, results *abci.ResponseFinalizeBlock) error {
	emissions, err := emissionsOf(block, results)
	if err != nil {
		return err
	}
	state, err := a.comet.states.Load()
	if err != nil {
		return err
	}
	parent, err := a.comet.lightBlock(block.Height-1, state)
	if err != nil && !errors.Is(err, errNotHeld) {
		return err
	}
	if parent != nil && !bytes.Equal(parent.header.ValidatorsHash, parent.header.NextValidatorsHash) {
		a.setChanged.Store(parent.header.Height)
	}
	return a.store.apply(func(c *change) {
		c.durable = true
		if parent != nil {
			c.putBlock(parent)
		}
		// Any block may have been executed before, and wrongly: a rollback can take back many.
		otherState := a.comet.hadOtherState(block.Height, results.AppHash, c.extent.Executed, state)
		c.dropPacketsIn(block.Height, block.Height, otherState)
		// Another state may have called sends cleared, and so had them tidied away.
		if passedOver := c.endUndoing(block.Height); otherState || passedOver {
			c.extent.PacketsComplete = false
		}
		for _, emission := range emissions {
			c.putEmission(emission)
		}
		if parent == nil || block.Height < c.extent.Lowest || block.Height > c.extent.Executed+1 {
			// The node has jumped. What lies behind is for the reactor to check and fill in.
			first := block.Height == state.InitialHeight
			c.extent = Extent{Lowest: block.Height, BlocksComplete: first, PacketsComplete: first, PrioritiesDerived: first, DeliveriesFetched: first}
		}
		c.extent.Executed = block.Height
	})
}
