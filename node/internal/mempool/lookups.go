package mempool

import (
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// ValidAt returns a height up to which no block has run a transaction, or 0.
func (f *Front) ValidAt(key cmttypes.TxKey) int64 {
	last, held := f.Tip.Last(), f.Backend.Holds(key)
	if height := f.Blocks.ranAt(key); height > 0 {
		return height - 1
	}
	if held {
		return last.Height
	}
	return 0
}

// RanAt returns the height of a recent block that has run a transaction, or 0.
func (f *Front) RanAt(key cmttypes.TxKey) int64 { return f.Blocks.ranAt(key) }

// Doubt returns an error if a failure that changed nothing is not the last word on a transaction. Any proposer can have one out of
// its turn, or repeat one that has run. A wallet that is told of such a failure signs again, and pays twice.
func (f *Front) Doubt(failed *abci.TxResult, firstSearched int64) error {
	tx, after := cmttypes.Tx(failed.Tx), f.vouched()
	t, said := f.Ledger.termsOf(tx), fmt.Sprintf("tx (%X) changed nothing in block %d", tx.Hash(), failed.Height)
	askAgain := fmt.Errorf("%w: %s, and may still take effect", tip.ErrCatchingUp, said)
	fate := f.Ledger.fateOf(t, after)
	switch { // it takes no turn of the application's, whose own query may be the caller
	case types.IsHeartbeatTx(tx), fate.end != nil && fate.inTurn, !hasEnvelope(tx) && FlawOf(f.Ledger.decode, tx) != nil:
		return nil
	case fate.end == nil:
		return askAgain
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*searchPatience)
	defer cancel()
	switch run, err := f.findRun(ctx, Request{Tx: tx}, t, fate, after.Height); {
	case run != nil, errors.Is(err, errNotYet): // since it was looked up
		return askAgain
	case errors.Is(err, copies.ErrCopied):
		return fmt.Errorf("%s: %w", said, err)
	case err != nil && firstSearched > 1 && fate.expired:
		return fmt.Errorf("%s, and has expired; it may have been saved before %d, and those blocks are pruned", said, firstSearched)
	case err != nil && firstSearched > 1:
		return fmt.Errorf("%s, its sequence having been used; it may have been saved before %d, and those blocks are pruned", said, firstSearched)
	}
	return nil
}
