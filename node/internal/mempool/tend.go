package mempool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/tip"
)

const (
	// trustedFor is how long the backend's holding a transaction is taken to show that it can still run. It may not recheck.
	trustedFor = time.Minute
	// There is a backlog once so many blocks have left out a transaction that the backend holds. The first may have been made before it came.
	backlogBlocks = 3
	// lessonsPerRound bounds how many of a block's transactions [Prices] is shown.
	lessonsPerRound = 16
)

// notes are [Front.tend]'s own, on an entry.
type notes struct {
	terms     *terms // nil until they are needed
	checkedAt time.Time
	overdue   bool
}

// A pass is one round of [Front.tend].
type pass struct {
	*Front
	last      tip.Block
	following bool
	// near a handoff, what is owed is copied at once.
	near    bool
	stuck   map[string]stop
	lessons int
	// closed is set if the backend could check nothing yet, and backlog if blocks are passing over what it holds.
	closed, backlog bool
}

// tend drops what can no longer run, and offers the backend all else that it lacks, oldest first. It returns how many it has looked at.
func (f *Front) tend(ctx context.Context) (count int) {
	p := pass{Front: f, last: f.Tip.Last(), following: f.follows(), stuck: map[string]stop{}}
	p.near, _ = f.handoff()
	began := time.Now()
	for _, e := range f.custody.list(anyEntry) {
		if count++; ctx.Err() != nil {
			return count
		}
		p.visit(ctx, e)
	}
	if f.backlogged.Store(p.backlog); p.following && p.last.Height > 0 && !p.closed {
		f.restored.Store(true)
		f.offered.Store(&began)
	}
	return count
}

func (p *pass) visit(ctx context.Context, e *custody.Entry) {
	if height := p.Blocks.ranAt(e.Key); height > p.last.Height {
		return
	} else if height > 0 {
		if !p.near && p.lessons < lessonsPerRound && p.custody.find(e.Key, func(e *custody.Entry) bool { return e.ShowsAPrice(height, time.Now()) }) != nil {
			p.lessons++
			p.Prices.Taken(height, p.Blocks.proposerOf(height), e.Tx)
		}
		p.end(e, true)
		return
	}
	if e.Notes == nil {
		e.Notes = &notes{checkedAt: time.Now()}
	}
	n, held := e.Notes.(*notes), p.Backend.Holds(e.Key)
	if held {
		stage, overdue := p.noteOffer(e, nil)
		if overdue && !n.overdue {
			n.overdue = true
			p.Prices.PassedOver(e.Since.Height)
		}
		if p.backlog = p.backlog || stage.Promised() && p.last.Height-e.Since.Height >= backlogBlocks; time.Since(n.checkedAt) < trustedFor {
			return
		}
	} else if p.custody.find(e.Key, func(e *custody.Entry) bool { return e.Rests(time.Now()) }) == e {
		p.stopAt(n.terms.claims, p.custody.refusalOf(e.Key))
		return
	}
	if n.checkedAt = time.Now(); n.terms == nil {
		n.terms = new(p.Ledger.termsOf(e.Tx))
	}
	switch fate := p.Ledger.fateOf(*n.terms, p.last); {
	case fate.end != nil:
		p.end(e, !fate.neverRan)
	case !n.terms.traceable() && p.isIndexedAsRun(ctx, e):
		p.end(e, true)
	case !held && p.following:
		err := p.offerAgain(ctx, e, *n.terms)
		p.closed = p.closed || errors.Is(err, ErrClosed)
		p.noteOffer(e, err)
	}
}

func (f *Front) end(e *custody.Entry, spent bool) {
	f.custody.change(e, func(b *custody.Book) { b.End(e, spent) })
}

// isIndexedAsRun is for a transaction whose end the state does not show, such as an Ethereum one that ran before a restart.
func (f *Front) isIndexedAsRun(ctx context.Context, e *custody.Entry) bool {
	if f.Index == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	found, _, _ := f.Index.Tx(ctx, e.Key[:]) // after a failure it stays
	return found != nil && ran(&found.Result)
}

// A stop is the first of an account's sequences that the backend did not take in this round.
type stop struct {
	sequence uint64
	cause    error
}

func (p *pass) stopAt(claims []Claim, cause error) {
	for _, c := range claims {
		if earlier, stopped := p.stuck[c.Account]; cause != nil && (!stopped || c.Sequence < earlier.sequence) {
			p.stuck[c.Account] = stop{c.Sequence, cause}
		}
	}
}

// offerAgain spares the backend what follows a transaction that it has not taken.
func (p *pass) offerAgain(ctx context.Context, e *custody.Entry, t terms) error {
	for _, c := range t.claims {
		if earlier, stopped := p.stuck[c.Account]; stopped && earlier.sequence < c.Sequence && p.Backend.Claimant(Claim{c.Account, c.Sequence - 1}) == nil {
			return earlier.cause
		}
	}
	offer := Offer{Tx: e.Tx, Key: e.Key, Since: time.Now()}
	p.custody.locked(func(*custody.Book) {
		offer.Owed, offer.AnyPrice = isPromised(e), e.Stage() == custody.Owed && !t.foreign
	})
	err := p.Backend.Admit(ctx, offer)
	p.stopAt(t.claims, err)
	return err
}

// noteOffer returns how the backend's answer leaves an entry.
func (f *Front) noteOffer(e *custody.Entry, err error) (stage custody.Stage, overdue bool) {
	lapsed, now := false, f.now()
	f.custody.change(e, func(b *custody.Book) {
		switch {
		case err == nil:
			b.Admitted(e, now)
		case errors.Is(err, ErrFull), errors.Is(err, ErrClosed), errors.Is(err, context.Canceled):
			e.Deferred()
		default:
			lapsed = b.Refused(e, err, now)
		}
		stage, overdue = e.Stage(), e.Overdue()
	})
	if lapsed {
		f.Log.Info("Giving up a transaction that is no longer valid", "hash", fmt.Sprintf("%X", e.Key), "err", err)
	}
	return stage, overdue
}
