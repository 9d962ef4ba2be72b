package pool

import (
	"context"
	"errors"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	storetypes "cosmossdk.io/store/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/serving"
)

// longestTurn is how long a slot's line keeps the slot, and the application's lock, at a time.
const longestTurn = 4 * time.Millisecond

// checkSlot runs the ante handler for one transaction at a time, each on the effects of those before it since the last block.
type checkSlot struct {
	mu     sync.Mutex
	view   *view
	branch storetypes.CacheMultiStore
	// sequenced has hashes of lists of messages' types: see [Pool.ignoresSequences].
	sequenced map[uint64]bool

	// line is oldest first. One goroutine checks them, with no wait between for another to be woken.
	// Both are under the pool's lock.
	line   []*candidate
	served bool
}

func (p *Pool) checkSlotOf(e *entry) *checkSlot {
	if e.class != payments {
		return p.slotOf(e.class, "")
	}
	return p.slotOf(payments, e.claims[0].account)
}

func (p *Pool) slotOf(c class, account string) *checkSlot {
	switch spread := p.checkSlots[payments:]; {
	case p.app != nil && c != heartbeats:
		return &spread[0]
	case c != payments:
		return &p.checkSlots[c]
	default:
		return &spread[maphash.String(p.seed, account)%uint64(len(spread))]
	}
}

// lock takes a check slot, and then the application's lock, if there is one. That alone then guards what the slot holds.
// The slot keeps all but one of the checks from waiting for it, ahead of a block.
func (p *Pool) lock(d *checkSlot) (unlock func()) {
	d.mu.Lock()
	if p.app == nil {
		return d.mu.Unlock
	}
	done := p.app.Check()
	return func() {
		done()
		d.mu.Unlock()
	}
}

func (r *run) checkInPerson(c *candidate) error {
	d := r.pool.checkSlotOf(c.entry)
	defer r.pool.lock(d)()
	return r.check(d, c)
}

// check files a candidate if the application accepts it. Its slot is locked.
func (r *run) check(d *checkSlot, c *candidate) error {
	p := r.pool
	if !c.validated {
		if err := validate(c.whole); err != nil {
			return Invalid{err}
		}
		c.validated = true
	}
	p.refresh(d, c.class)
	p.recheckBefore(d, c.entry)
	c.look(d.view)
	p.mu.Lock()
	err := p.refusePlace(c)
	p.mu.Unlock()
	if errors.Is(err, sdkerrors.ErrWrongSequence) && p.ignoresSequences(d, c) {
		c.class, c.claims, c.opaque, c.bases = unordered, nil, true, nil
	} else if err != nil {
		return err
	}
	attempt, err := p.try(d, c)
	if err != nil && c.from != fromPeer && p.unorderedCopyWaits(c.entry) {
		return copies.ErrCopied
	} else if err != nil {
		return Invalid{err}
	}
	if p.checkerAt(d.view) != nil { // whose transactions' fees are in no slot
		c.fees, c.seen = feesOf(c.whole), nil
	}
	p.keepDecoded(c.entry, c.whole)
	if err = r.file(c, d.view); err == nil && c.from != asQuestion {
		attempt.Write()
	}
	return err
}

// try is [view.try] on a slot. That may not have seen the signer's first transaction, and so lack the key that it brings.
func (p *Pool) try(d *checkSlot, c *candidate) (storetypes.CacheMultiStore, error) {
	attempt, err := d.view.try(d.branch, c.entry, c.whole, inFull)
	if err == nil || p.rechecks || len(c.claims) == 0 {
		return attempt, err
	}
	p.mu.Lock()
	l := p.queue.lane(c.claims[0].account, 0)
	first := l.at(l.base)
	p.mu.Unlock()
	if attempt = d.branch.CacheMultiStore(); first == nil || d.view.hasKey(attempt, c.claims[0].account) || d.view.recheck(attempt, first) != nil {
		return nil, err
	}
	return attempt, d.view.check(attempt, c.entry, c.whole, inFull)
}

// queuesUp reports whether a candidate is to go to its slot's line, so that others are read while a block has the application.
func (p *Pool) queuesUp(c *candidate) bool { return p.app != nil && c.mayQueue }

// awaitCheck is [Pool.admit] by way of the line.
func (p *Pool) awaitCheck(ctx context.Context, c *candidate) error {
	if err := p.refuseEarly(c); err != nil {
		return err
	}
	if withdrawn, verdict := p.leave(ctx, c, nil, func() { p.enqueue(c) }); !withdrawn {
		return verdict
	}
	return ctx.Err()
}

func (p *Pool) enqueue(c *candidate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.join(c)
}

// join is enqueue under the lock.
func (p *Pool) join(c *candidate) {
	d := p.checkSlotOf(c.entry)
	c.slot = d
	d.line = slices.Insert(d.line, sort.Search(len(d.line), func(i int) bool { return d.line[i].rank.After(c.rank) }), c)
	c.lobby.count(c, 1)
	if !d.served {
		d.served = true
		p.served++
		go p.serve(d)
	}
}

// serve checks a line until it is empty.
func (p *Pool) serve(d *checkSlot) {
	growStack()
	for more := true; more; {
		r, unlock := run{pool: p}, p.lock(d)
		for began := time.Now(); more && time.Since(began) < longestTurn; {
			c := p.next(d)
			if more = c != nil; more {
				serving.As(serving.Request, func() { c.verdict = r.checkForAnother(d, c) })
				r.ended = append(r.ended, c)
			}
		}
		unlock()
		r.end()
	}
}

// checkForAnother lets a panic end only that transaction, as it would on its client's own goroutine.
func (r *run) checkForAnother(d *checkSlot, c *candidate) (err error) {
	defer recoverInto(&err)
	return r.check(d, c)
}

// growStack spares the application's lock that work, several times over: the SDK passes its context by value through a dozen decorators.
//
//go:noinline
func growStack() {
	var room [48 << 10]byte
	runtime.KeepAlive(&room)
}

// next returns nil if the line is empty, which then needs a new server.
func (p *Pool) next(d *checkSlot) (c *candidate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(d.line) == 0 {
		d.served = false
		p.served--
		return nil
	}
	c, d.line[0], d.line = d.line[0], nil, d.line[1:]
	c.lobby.count(c, -1)
	return c
}

// dequeue takes candidates out of the line, under the pool's lock, and reports whether there were any.
func (d *checkSlot) dequeue(which func(*candidate) bool) bool {
	before := len(d.line)
	d.line = slices.DeleteFunc(d.line, which)
	return len(d.line) < before
}

// awaitTurnsEnd returns once no check that had begun is under way.
func (p *Pool) awaitTurnsEnd() {
	for i := range p.checkSlots {
		p.lock(&p.checkSlots[i])()
	}
}
