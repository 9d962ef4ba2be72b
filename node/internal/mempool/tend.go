package mempool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/node/internal/tip"
)

const (
	// longestRest is the most time between two offers of what the application refuses.
	longestRest = 8 * time.Second
	// trustedFor is how long the backend's holding a transaction is taken to show that it can still run. It may not recheck.
	trustedFor = time.Minute

	// A transaction that was valid, and that the application now refuses, may be valid again after a top-up. It is given up only
	// after so long, and so many blocks. Otherwise anyone could fill the log for good, by emptying an account ahead of its transactions.
	lapseTime, crowdedLapseTime = time.Hour, time.Minute
	lapseBlocks                 = 100
)

// offers is how an entry has fared with the backend.
type offers struct {
	terms     *terms // nil until they are needed
	checkedAt time.Time
	// refusedSince is zero unless every offer since that block has been refused.
	refusedSince tip.Block
	next         time.Time
}

// tend drops what can no longer run, and offers the backend all else that it lacks, oldest first. It returns how many it has looked at.
func (f *Front) tend(ctx context.Context) (count int) {
	last, following := f.Tip.Last(), f.Tip.Now().Standing >= tip.Following
	stuck, whole := map[string]stop{}, following && last.Height > 0
	for _, e := range f.custody.list(func(*entry) bool { return true }) {
		if count++; ctx.Err() != nil {
			return count
		}
		if height := f.Blocks.ranAt(e.key); height > 0 {
			if height <= last.Height {
				f.custody.drop(e, true)
			}
			continue
		}
		held := f.Backend.Holds(e.key)
		if e.checkedAt.IsZero() {
			e.checkedAt = time.Now()
		}
		if held && !e.refusedSince.Committed.IsZero() {
			f.noteOffer(e, nil, last)
		}
		if held && time.Since(e.checkedAt) < trustedFor || time.Now().Before(e.next) && !held {
			f.noteStop(stuck, e, held)
			continue
		}
		if e.checkedAt = time.Now(); e.terms == nil {
			e.terms = new(f.Ledger.termsOf(e.tx))
		}
		if fate := f.Ledger.fateOf(*e.terms, last); fate.end != nil {
			f.custody.drop(e, !fate.neverRan)
		} else if !held && following {
			err := f.offerAgain(ctx, e, stuck)
			whole = whole && !errors.Is(err, ErrClosed)
			f.noteOffer(e, err, last)
		}
	}
	if whole {
		f.restored.Store(true)
	}
	return count
}

// A stop is the first of an account's sequences that the backend did not take in this round.
type stop struct {
	sequence uint64
	cause    error
}

// noteStop is for an entry that is not offered in this round.
func (f *Front) noteStop(stuck map[string]stop, e *entry, held bool) {
	if !held && e.terms != nil {
		stopAt(stuck, e.terms.claims, f.custody.refusalOf(e.key))
	}
}

func stopAt(stuck map[string]stop, claims []Claim, cause error) {
	for _, c := range claims {
		if earlier, stopped := stuck[c.Account]; cause != nil && (!stopped || c.Sequence < earlier.sequence) {
			stuck[c.Account] = stop{c.Sequence, cause}
		}
	}
}

// offerAgain spares the backend what follows a transaction that it has not taken.
func (f *Front) offerAgain(ctx context.Context, e *entry, stuck map[string]stop) error {
	for _, c := range e.terms.claims {
		if earlier, stopped := stuck[c.Account]; stopped && earlier.sequence < c.Sequence && f.Backend.Claimant(Claim{c.Account, c.Sequence - 1}) == nil {
			return earlier.cause
		}
	}
	owed := f.custody.is(e.key, func(e *entry) bool { return e.owed })
	err := f.Backend.Admit(ctx, Offer{Tx: e.tx, Key: e.key, Since: time.Now(), Owed: owed})
	stopAt(stuck, e.terms.claims, err)
	return err
}

// noteOffer soon gives up what the application refuses, unless it is owed.
func (f *Front) noteOffer(e *entry, err error, last tip.Block) {
	if err == nil || errors.Is(err, ErrFull) || errors.Is(err, ErrClosed) || errors.Is(err, context.Canceled) {
		e.refusedSince, e.next = tip.Block{}, time.Time{}
		f.custody.noteOffer(e, nil)
		return
	}
	if e.refusedSince.Committed.IsZero() {
		e.refusedSince = tip.Block{Height: last.Height, Committed: time.Now()}
	}
	lasted, patience := time.Since(e.refusedSince.Committed), lapseTime
	if f.custody.isCrowded() {
		patience = crowdedLapseTime
	}
	e.next = time.Now().Add(min(lasted/4, longestRest))
	if !errors.Is(err, ErrSeen) || lasted > longestRest { // which a backend may say until it hears of the block
		f.custody.noteOffer(e, err)
	}
	if lasted > patience && last.Height-e.refusedSince.Height > lapseBlocks || !e.terms.traceable() && lasted > longestRest {
		f.Log.Info("Giving up a transaction that is no longer valid", "hash", fmt.Sprintf("%X", e.key), "since", e.refusedSince.Height, "err", err)
		f.custody.drop(e, false)
	} else if errors.As(err, new(Refusal)) && lasted > longestRest && f.custody.is(e.key, func(e *entry) bool { return !e.owed }) {
		f.custody.drop(e, false)
	}
}
