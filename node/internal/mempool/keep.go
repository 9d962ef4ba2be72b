package mempool

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool/custody"
)

// Keep takes into custody a transaction that the application has accepted by a way of its own, and waits for a receipt or a block.
//
// It counts as owed from the start, so that a peer keeps it even if its application wants an earlier one first.
func (f *Front) Keep(ctx context.Context, tx cmttypes.Tx) error {
	f.unanswered.Add(1)
	defer f.unanswered.Add(-1)
	ctx, release := f.untilParted(ctx)
	defer release()
	if err := f.open(Async); err != nil {
		return errOnlyKept
	}
	key := tx.Key()
	kept := f.custody.ask(tx, key, custody.Owed, nil, f.now())
	ctx, cancel := context.WithTimeout(ctx, f.Wait)
	defer cancel()
	for {
		round := *f.round.Load()
		if f.Proof == ByCheck || f.Blocks.ranAt(key) > 0 {
			return nil
		}
		var safe <-chan struct{}
		if kept != nil && f.Prices.Met(tx) {
			if safe = f.custody.unsafeAmong(kept, f.neededReceipt()); safe == nil {
				return nil
			}
		}
		select {
		case <-safe:
		case <-round:
		case <-ctx.Done():
			return errNoBlock
		}
	}
}
