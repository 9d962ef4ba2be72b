package mempool

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/tip"
)

// Keep takes into custody a transaction that the application has accepted by a way of its own, and waits for a receipt or a block.
//
// It counts as owed from the start, so that a peer keeps it even if its application wants an earlier one first.
func (f *Front) Keep(ctx context.Context, tx cmttypes.Tx) error {
	f.unanswered.Add(1)
	defer f.unanswered.Add(-1)
	ctx, release := f.untilParted(ctx)
	defer release()
	proof := f.Proof
	if proof == ByBlock { // no block can take a nonce that is ahead
		proof = ByReceipt
	}
	if err := f.open(proof); err != nil {
		return errUnpromised
	}
	key := tx.Key()
	kept := f.custody.ask(tx, key, custody.Owed, nil, f.now())
	f.custody.locked(func(b *custody.Book) { b.Introduce(key) }) // no price is waived for such a one
	ctx, cancel := context.WithTimeout(ctx, f.Wait)
	defer cancel()
	for {
		round := *f.round.Load()
		if f.Proof == ByCheck || f.Blocks.ranAt(key) > 0 {
			return nil
		}
		if f.custody.isDropped(kept) {
			return errReplaced
		}
		var safe <-chan struct{}
		if kept != nil && f.Prices.Met(tx) {
			if safe = f.custody.unsafeAmong(kept, f.neededReceipt()); safe == nil {
				return nil
			}
		} else if f.custody.find(key, isStuck) != nil {
			return errStuck
		}
		select {
		case <-safe:
		case <-round:
		case <-ctx.Done():
			return errNoBlock
		}
	}
}

// Replace is told that the application's mempool has put one transaction in another's place. If the first is in custody, the second
// takes its place there too. Otherwise the first would come back whenever that mempool dropped the second. It does not wait.
func (f *Front) Replace(old, replacement cmttypes.Tx) {
	e := f.custody.find(old.Key(), anyEntry)
	if e == nil || bytes.Equal(old, replacement) || !f.Prices.Met(replacement) && f.Prices.Met(old) { // as when it is too large for validators
		return
	}
	key, now := replacement.Key(), f.now()
	f.custody.change(e, func(b *custody.Book) { b.Replace(e, replacement, key, now) })
	wait.Ring(f.custody.urgent)
}

var errReplaced = errors.New("another transaction has taken its place at this node. It may still take effect, if that one does not")

var errUnpromised = fmt.Errorf("%w, or stopping, so this node promises nothing. "+
	"The transaction may still take effect; send the same bytes to another node too", tip.ErrCatchingUp)

// errStuck does not quote the application, whose server may take those words for a yes.
var errStuck = errors.New("no block can take the transaction yet, as when an earlier one is missing, and validators are not known to take its price. " +
	"It is kept here and may still take effect")

// isStuck is true of what no block will take soon. Its client may be waiting for the answer before it sends what is missing.
func isStuck(e *custody.Entry) bool {
	lasted, cause := e.Refusal()
	return errors.As(cause, new(Refusal)) && lasted > passingGap
}
