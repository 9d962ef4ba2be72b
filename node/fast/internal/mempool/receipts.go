package mempool

import (
	"context"
	"errors"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/wait"
)

// largestReceipt has room for two sets of the most validators that CometBFT allows.
const largestReceipt = 2*cmttypes.MaxVotesCount + 8*mostMarks + 64

// Entrust is to be called after each block, with this node's consensus address and the sets whose quorums may go on with the chain.
func (r *Reactor) Entrust(self handoff.Address, sets ...handoff.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.custody.entrust(self, sets) {
		return
	}
	for _, p := range r.peers {
		r.custody.hear(p.receipt, p.marked) // the peer may have had the block first
		p.account.closed = false
	}
	r.passOnCustody()
}

// ErrDropped means that a transaction became invalid here after it had been passed on.
var ErrDropped = errors.New("this node has dropped the transaction, which a block made invalid while it waited; other nodes may still have it")

// AwaitSafe returns nil once a transaction is in a block, or every quorum has a validator with it on its disk.
// Otherwise it returns ErrDropped, or the error of ctx.
func (r *Reactor) AwaitSafe(ctx context.Context, id ID) error {
	e, left := r.pool.watch(id)
	if e == nil {
		return r.pool.whyGone(id, nil)
	}
	safe := make(chan struct{})
	r.mu.Lock()
	if r.isSafe(e) {
		r.mu.Unlock()
		return nil
	}
	r.clients[safe] = e
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.clients, safe)
	}()
	select {
	case <-safe:
		return nil
	case <-left:
		return r.pool.whyGone(id, e)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// whyGone returns nil if a transaction has left the pool for a block.
func (p *Pool) whyGone(id ID, e *entry) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e != nil && e.inBlock || p.included.Has(id) {
		return nil
	}
	return ErrDropped
}

// watch returns an entry, if it waits here, and a channel that is closed when it no longer does.
func (p *Pool) watch(id ID) (*entry, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.queue.byID[id]
	if e == nil {
		return nil, nil
	}
	if e.left == nil {
		e.left = make(chan struct{})
	}
	return e, e.left
}

func (r *Reactor) isSafe(e *entry) bool {
	return e.serial > 0 && e.serial <= r.custody.safe && !e.doubted
}

// hearCustody takes doubts before the receipt, which does not cover them. Neither is signed, so both
// count only from a listed peer. It in turn passes on only what its own listed peers have told it.
func (r *Reactor) hearCustody(p *peer, message *Message) {
	r.doubt(p, p.account.add(batch{message.Have, message.Mark}, r.mostTracked(p))...)
	if !p.listed {
		return
	}
	for _, id := range message.Doubts {
		if e := r.pool.get(id); e != nil && !e.doubted && !r.isSafe(e) {
			e.doubted = true
			for _, other := range r.peers {
				r.doubt(other, id)
			}
		}
	}
	if message.Receipt == nil || message.Receipt.Size() > largestReceipt {
		return
	}
	if p.receipt = message.Receipt; r.custody.hear(p.receipt, p.marked) {
		r.passOnCustody()
	}
}

// mostTracked bounds each list that is kept for the sake of a peer's receipts. A stranger's are a megabyte at most.
func (r *Reactor) mostTracked(p *peer) int {
	if p.listed {
		return 2 * r.pool.limits.Txs
	}
	return min(2*r.pool.limits.Txs, 8*messageItems)
}

func (r *Reactor) doubt(p *peer, ids ...ID) {
	if p.pulls && len(ids) > 0 {
		p.doubtsLost = p.doubtsLost || len(p.doubts)+len(ids) > r.mostTracked(p)
		p.doubts = appendUpTo(p.doubts, r.mostTracked(p), ids...)
		wait.Ring(p.soon)
	}
}

// unheard is what a stranger has offered in messages that were dropped. It may list this node though it is not listed in turn,
// and would take the receipt for a later mark to cover them. It has a lock of its own, since the reactor's is what dropping spares.
type unheard struct {
	mu  sync.Mutex
	ids []ID
}

// add keeps one more than the most that can be doubted, so that the loss shows.
func (u *unheard) add(ids []ID, most int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ids = appendUpTo(u.ids, most+1, ids...)
}

// doubtUnheard must come before [Reactor.settle], which may pass a later mark.
func (r *Reactor) doubtUnheard(p *peer) {
	p.unheard.mu.Lock()
	defer p.unheard.mu.Unlock()
	r.doubt(p, p.unheard.ids...)
	p.unheard.ids = nil
}

// passOnCustody tells those who wait, clients and peers, what has been learnt.
func (r *Reactor) passOnCustody() {
	for safe, e := range r.clients {
		if r.isSafe(e) {
			close(safe)
			delete(r.clients, safe)
		}
	}
	for _, p := range r.peers {
		if !p.account.closed && len(p.account.settled) > 0 {
			wait.Ring(p.soon)
		}
	}
}

// settle finds what has become of a peer's announcements, just after it was chosen which to ask for.
// A receipt speaks for the nodes beyond this one too, so whatever stopped here must be excepted from it.
func (r *Reactor) settle(p *peer) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	now := time.Now()
	p.account.settle(func(id ID) (serial uint64, known bool) {
		if e := r.pool.queue.byID[id]; e != nil {
			if e.doubted {
				r.doubt(p, id)
			}
			return e.serial, e.serial > 0
		}
		if r.pool.included.Has(id) {
			return 0, true
		}
		if !r.pool.refused[id] && r.isComing(p, id, now) {
			return 0, false
		}
		r.doubt(p, id)
		return 0, true
	})
}
