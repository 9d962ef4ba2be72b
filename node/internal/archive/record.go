package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/compat/comet"
)

// Record wraps the application so that each block reaches the archive's disk before the application
// commits it. After a crash CometBFT replays whatever was not committed, so no block is missed.
func (a *Archive) Record(app abci.Application) abci.Application {
	return &recorder{app, a, func() error { return nil }}
}

type recorder struct {
	abci.Application
	archive *Archive
	saved   func() error // waits for the last block
}

// FinalizeBlock leaves the archive to prove and sync the block's packets while CometBFT saves its results.
func (r *recorder) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	results, err := r.Application.FinalizeBlock(ctx, block)
	if err = cmp.Or(err, r.saved()); err != nil {
		return nil, err
	}
	finish := r.archive.beginRecord(block, *results)
	r.saved = sync.OnceValue(func() error {
		if err := finish(); err != nil {
			return fmt.Errorf("archiving block %d: %w", block.Height, err)
		}
		return nil
	})
	go func(save func() error) {
		defer func() { _ = recover() }() // Commit meets the same panic, or error
		_ = save()
	}(r.saved)
	return results, nil
}

// Commit lets nothing be pruned while the archive has yet to take in the oldest of the node's own blocks. On a chain
// that has just adopted the module, every other node is pruning the same ones.
func (r *recorder) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if err := r.saved(); err != nil {
		return nil, err
	}
	res, err := r.Application.Commit(ctx, req)
	if extent := r.archive.Extent(); err == nil && !extent.BlocksComplete && comet.LoadBlockStoreState(r.archive.comet.blockDB).Base < extent.Lowest {
		res.RetainHeight = 0
	}
	return res, err
}

// beginRecord does what must come before CometBFT saves the results.
func (a *Archive) beginRecord(block *abci.RequestFinalizeBlock, results abci.ResponseFinalizeBlock) (finish func() error) {
	state, err := a.comet.states.Load()
	if err != nil {
		return func() error { return err }
	}
	// Any block may have been executed before, and wrongly: a rollback can take back many. Only its former results show that.
	if a.comet.hadOtherState(block.Height, results.AppHash, a.Extent().Executed, state) {
		err = a.record(block, &results, state, true)
		return func() error { return err }
	}
	return func() error { return a.record(block, &results, state, false) }
}

// record saves the block's packet events, and its parent's light block, whose commit it carries.
func (a *Archive) record(block *abci.RequestFinalizeBlock, results *abci.ResponseFinalizeBlock, state comet.State, otherState bool) error {
	emissions, err := emissionsOf(block, results)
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
		c.putExecution(block.Height, block.Hash, results.AppHash)
	})
}
