package history

import (
	"context"
	"time"

	storetypes "cosmossdk.io/store/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/tip"
)

// pruneEvery spares a fast chain the look at the state in each block.
const pruneEvery = 10 * time.Second

// Held is what a block store has.
func Held(blocks comet.Blocks) Span { return Span{Base: blocks.Base(), Height: blocks.Height()} }

// Run deletes what was set aside once the node is ready, and so has replaced it; and then what was shelved, once it is too old to keep.
func (s *Shelf) Run(ctx context.Context, chain *tip.Tip, blocks comet.Blocks, state storetypes.MultiStore, ready func() bool) {
	for next := chain.Next(); !ready(); next = chain.Next() {
		select {
		case <-next:
		case <-time.After(pruneEvery): // a node can become ready in a stall
		case <-ctx.Done():
			return
		}
	}
	if err := s.recovery.DropSetAside(); err != nil {
		s.log.Error("Cannot delete the data that was set aside", "err", err)
	}
	for ok := true; ok; ok = wait.Sleep(ctx, pruneEvery) {
		s.Prune(Held(blocks), s.first, func(height int64) bool {
			_, err := state.CacheMultiStoreWithVersion(height)
			return err == nil
		})
	}
}
