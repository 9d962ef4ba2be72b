package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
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
		c.dropPacketsAt(block.Height, otherState)
		if otherState { // which may have called sends cleared, and so had them tidied away
			c.extent.PacketsComplete = false
		}
		for _, emission := range emissions {
			c.putEmission(emission)
		}
		if parent == nil || block.Height < c.extent.Lowest || block.Height > c.extent.Executed+1 {
			// The node has jumped. What lies behind is for the reactor to check and fill in.
			first := block.Height == state.InitialHeight
			c.extent = Extent{Lowest: block.Height, BlocksComplete: first, PacketsComplete: first}
		}
		c.extent.Executed = block.Height
	})
}

// Retract takes out of an archive that is not open the packet events of a block that the node executed wrongly. It will ask for the true ones.
func Retract(db dbm.DB, height int64) error {
	s, err := openStore(db)
	if err != nil {
		return err
	}
	return s.retract(height)
}

// RollBack is for an archive that is not open, of a node that will skip ahead from a height. If that has
// executed later blocks, it may have rolled them back for being wrong, and will now never execute them again.
func RollBack(db dbm.DB, height int64) error {
	s, err := openStore(db)
	if err != nil {
		return err
	}
	return s.retractAbove(height)
}

// dropUnvouched is for a node that starts on a state that it did not execute. No header has shown it that its
// own last block came out right, and it will not execute that again. It will ask for that block's events.
func (a *Archive) dropUnvouched() error {
	state, err := a.comet.states.Load()
	last := a.Extent().Executed
	if err != nil || last == 0 || state.LastBlockHeight < last || state.LastBlockHeight == last && a.comet.blocks.LoadBlockMeta(last) != nil {
		return err
	}
	return a.store.retractAbove(last - 1)
}

func (s *store) retractAbove(height int64) error {
	later := map[int64]bool{}
	if s.extent.Executed > height {
		later[s.extent.Executed] = true
	}
	err := s.scanPlaces(nil, func(_ Packet, at place) error {
		if at.height > height {
			later[at.height] = true
		}
		return nil
	})
	for undone := range later {
		err = errors.Join(err, s.retract(undone))
	}
	return err
}

func (s *store) retract(height int64) error {
	return s.apply(func(c *change) {
		c.dropPacketsAt(height, true)
		c.durable, c.extent.PacketsComplete = true, false
	})
}

// dropPacketsAt removes a block's packet events. The unplaced sends that are filed there rest only on its state.
func (c *change) dropPacketsAt(height int64, unplacedToo bool) {
	doomed := map[place][]PacketID{}
	c.fail(c.store.scanPlaces(encodeHeight(height), func(packet Packet, at place) error {
		if unplacedToo || !at.isUnplaced() {
			doomed[at] = append(doomed[at], packet.ID)
		}
		return nil
	}))
	c.dropPackets(doomed)
}
