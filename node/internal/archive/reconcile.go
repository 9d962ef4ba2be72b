package archive

import (
	"errors"

	dbm "github.com/cometbft/cometbft-db"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Reconcile takes out of an archive that is not open the blocks, up to a height, that are at odds with what CometBFT's stores show of them.
// Another binary has rolled them back, and executed those heights again. The archive then fills them in like any that it did not see.
func Reconcile(db dbm.DB, height int64, shown func(height int64) comet.Execution) error {
	s, err := openStore(db)
	if err != nil {
		return err
	}
	top := min(height, s.currentExtent().Executed)
	stands := top
	for ; stands > 0; stands-- {
		if own, err := s.execution(stands); err != nil {
			return err
		} else if !own.Contradicts(shown(stands)) {
			break
		}
	}
	if stands == top {
		return nil
	}
	return s.apply(func(c *change) {
		c.dropPacketsIn(stands+1, lastHeight, true)
		for at := stands + 1; at < c.extent.Executed; at++ {
			c.delete(blockTable.key(encodeHeight(at)))
			c.delete(priorityTable.key(encodeHeight(at)))
		}
		c.fail(s.scan(evidenceTable.key(), func(key, committedAt []byte) error {
			if decodeHeight(committedAt) > stands {
				c.delete(key)
			}
			return nil
		}))
		c.delete(executedTable.key())
		c.set(undoneTable.key(), encodeHeight(stands))
		c.durable, c.extent = true, Extent{Lowest: min(c.extent.Lowest, stands), Executed: stands}
	})
}

// putExecution notes what the next header is to say of a block, since the archive gets that header two blocks later.
func (c *change) putExecution(height int64, blockHash, appHash []byte) {
	c.write(executedTable.key(), &cmtproto.Header{Height: height + 1, LastBlockId: cmtproto.BlockID{Hash: blockHash}, AppHash: appHash})
}

// execution is what the archive takes to have happened at a height.
func (s *store) execution(height int64) (comet.Execution, error) {
	next, err := s.block(height + 1)
	if errors.Is(err, errNotHeld) {
		err = s.read(executedTable.key(), &next.Header)
	}
	if h := next.Header; h.Height == height+1 || unlessNotHeld(err) != nil {
		return comet.Execution{Block: h.LastBlockId.Hash, App: h.AppHash, Results: h.LastResultsHash}, err
	}
	block, err := s.block(height)
	if err != nil {
		return comet.Execution{}, unlessNotHeld(err)
	}
	header, err := cmt.HeaderFromProto(&block.Header)
	return comet.Execution{Block: header.Hash()}, err
}
