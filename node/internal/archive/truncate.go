package archive

import (
	"errors"

	dbm "github.com/cometbft/cometbft-db"
)

// TruncateAbove takes the packet events of the blocks above a height out of an archive that is not open.
//
// If those blocks are executed again, [Archive.record] sees whether the state was wrong too. If they are skipped, dropUnvouched assumes so.
// A node with no state has undone nothing: it has lost one, and its archive is true whichever it gets next.
func TruncateAbove(db dbm.DB, height int64) error {
	s, err := openStore(db)
	if err != nil || height == 0 {
		return err
	}
	vouched, err := s.vouched()
	if err != nil {
		return err
	}
	return s.apply(func(c *change) {
		c.durable = c.dropPacketsIn(height+1, lastHeight, false)
		if height <= vouched {
			c.durable = true
			c.set(undoneTable.key(), encodeHeight(height))
		}
	})
}

// vouched is the last block whose outcome is not in doubt: one that a later header has confirmed, and no rollback has undone.
func (s *store) vouched() (int64, error) {
	undone, err := s.get(undoneTable.key())
	if errors.Is(err, errNotHeld) {
		return s.currentExtent().Executed - 1, nil
	} else if err != nil {
		return 0, err
	}
	return decodeHeight(undone), nil
}

// endUndoing is for a block that is executed. It reports whether one below it was truncated, and has not been executed again.
func (c *change) endUndoing(height int64) (passedOver bool) {
	undone, err := c.store.get(undoneTable.key())
	if c.fail(unlessNotHeld(err)); err != nil {
		return false
	}
	c.delete(undoneTable.key())
	return height > decodeHeight(undone)+1
}

// dropUnvouched is for a node that starts on a state that it did not execute, and so will not execute its own last blocks again.
// It will ask for their events.
func (a *Archive) dropUnvouched() error {
	state, stateErr := a.comet.states.Load()
	vouched, err := a.store.vouched()
	if err := errors.Join(stateErr, err); err != nil {
		return err
	}
	if at := state.LastBlockHeight; a.Extent().Executed == 0 || at <= vouched || at <= a.Extent().Executed && a.comet.blocks.LoadBlockMeta(at) != nil {
		return nil
	}
	return a.store.apply(func(c *change) {
		c.dropPacketsIn(vouched+1, lastHeight, true)
		c.delete(undoneTable.key())
		c.durable, c.extent.PacketsComplete = true, false
	})
}

// lastHeight is above any block's, and can have one added.
const lastHeight = 1 << 62

// dropPacketsIn removes the packet events of some blocks, and reports whether there were any.
// The unplaced ones that are filed there rest only on those blocks' state.
func (c *change) dropPacketsIn(first, last int64, unplacedToo bool) bool {
	doomed := map[place][]PacketID{}
	c.fail(c.store.scanHeights(first, last, func(packet Packet, at place) error {
		if unplacedToo || !at.isUnplaced() {
			doomed[at] = append(doomed[at], packet.ID)
		}
		return nil
	}))
	c.dropPackets(doomed)
	return c.dropDeliveries(first, last) || len(doomed) > 0
}
