package pool

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/serving"
)

// clientsTurn is about as long as a peer's run.
const clientsTurn = 4 * time.Millisecond

// ready is a client's well-signed transaction that has been read, and lacks only the application's verdict.
type ready struct {
	entry *entry
	tx    sdk.Tx
	from  origin
	rank  time.Time
	// verdict may be read once done is closed.
	verdict error
	done    chan struct{}
}

// readyOf returns nil for any other transaction, which takes a turn of its own.
func (p *Pool) readyOf(e *entry, tx sdk.Tx, from origin) *ready {
	if p.app == nil || from != fromClient && from != afterGap || len(e.claims) != 1 || isBulky(e.tx) || !e.verified {
		return nil
	}
	return &ready{entry: e, tx: tx, from: from, done: make(chan struct{})}
}

// readyLine is those that wait for the application, oldest first. So what comes during a block is read meanwhile,
// and then checked by one goroutine, with no wait between them for another to be woken.
type readyLine struct {
	mu      sync.Mutex
	waiting []*ready
	served  bool
}

// A ticket is a client's place among the wallets.
type ticket struct {
	ctx  context.Context //nolint:containedctx // it lasts for one call
	rank time.Time
	// deadline is zero unless the node is overloaded.
	deadline time.Time
	leave    func()
	// inBatch keeps its place until the verdict. Otherwise the oldest batch would get one check for each of every newer one's.
	inBatch bool
}

func (p *Pool) awaitVerdict(r *ready, t *ticket) error {
	l := &p.ready
	r.rank = t.rank
	isServer := l.join(r)
	if !t.inBatch {
		t.leave()
	}
	if isServer {
		p.serveReady()
	}
	var late <-chan time.Time
	if !t.deadline.IsZero() {
		late = time.After(time.Until(t.deadline))
	}
	select {
	case <-r.done:
		return r.verdict
	case <-t.ctx.Done():
	case <-late:
	}
	if l.withdraw(r) {
		return cmp.Or(t.ctx.Err(), errOverloaded)
	}
	<-r.done
	return r.verdict
}

// serveReady takes one turn, and leaves the next to another goroutine, since its own client is waiting.
func (p *Pool) serveReady() {
	defer func() {
		if p.ready.isStillServed() {
			go p.serveReady()
		}
	}()
	p.inClientsTurn(p.slotOf(payments, ""), func(t *clientTurn) {
		for r := p.ready.next(); r != nil; r = p.ready.next() {
			if t.check(r); t.isOver() {
				return
			}
		}
	})
}

// join reports whether the caller must serve the line.
func (l *readyLine) join(r *ready) (isServer bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.Insert(l.waiting, sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].rank.After(r.rank) }), r)
	isServer, l.served = !l.served, true
	return isServer
}

func (l *readyLine) next() (r *ready) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 {
		r, l.waiting[0], l.waiting = l.waiting[0], nil, l.waiting[1:]
	}
	return r
}

// withdraw is false once its check has begun.
func (l *readyLine) withdraw(r *ready) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.Index(l.waiting, r)
	if at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
	return at >= 0
}

func (l *readyLine) isStillServed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.served = len(l.waiting) > 0
	return l.served
}

// A clientTurn is one hold of a slot for clients.
type clientTurn struct {
	pool    *Pool
	slot    *checkSlot
	began   time.Time
	checked []*ready
}

// inClientsTurn tells peers and clients what came of it, once the slot is free.
func (p *Pool) inClientsTurn(d *checkSlot, work func(*clientTurn)) {
	t := &clientTurn{pool: p, slot: d}
	defer func() {
		for _, r := range t.checked {
			if r.verdict == nil {
				p.peers.spread(r.entry)
			}
			close(r.done)
		}
	}()
	defer p.lock(d)()
	t.began = time.Now()
	d.stack.run(func() { serving.As(serving.Request, func() { work(t) }) })
}

func (t *clientTurn) isOver() bool { return time.Since(t.began) > clientsTurn }

// check goes on to its followers. r may be nil.
func (t *clientTurn) check(r *ready) {
	for left := mostFollowers; r != nil; r, left = t.pool.followerOf(r.entry), left-1 {
		t.checked = append(t.checked, r)
		if r.verdict = t.verdictOf(r); r.verdict != nil || left == 0 {
			return
		}
	}
}

// verdictOf lets a panic end only that request, as it would on the client's own goroutine.
func (t *clientTurn) verdictOf(r *ready) (err error) {
	defer recoverInto(&err)
	return t.pool.checkIn(t.slot, r.entry, r.tx, r.from)
}
