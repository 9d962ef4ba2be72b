package mempool

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/handoff"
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

// AwaitSafe reports whether, before ctx ends, every quorum has a holder of a transaction, or it has left the pool.
func (r *Reactor) AwaitSafe(ctx context.Context, id ID) bool {
	e, left := r.pool.watch(id)
	if e == nil {
		return true
	}
	safe := make(chan struct{})
	r.mu.Lock()
	if r.isSafe(e) {
		r.mu.Unlock()
		return true
	}
	r.clients[safe] = e
	r.mu.Unlock()
	select {
	case <-safe:
	case <-left:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, waits := r.clients[safe]
	delete(r.clients, safe)
	return !waits || r.pool.get(id) != e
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

// hearCustody takes doubts before the receipt, which does not cover them.
func (r *Reactor) hearCustody(p *peer, message *Message) {
	for _, id := range message.Doubts {
		if e := r.pool.get(id); e != nil && !e.doubted && !r.isSafe(e) {
			e.doubted = true
			for _, other := range r.peers {
				r.doubt(other, id)
			}
		}
	}
	r.doubt(p, p.account.add(batch{message.Have, message.Mark}, 2*r.pool.limits.Txs)...)
	if message.Receipt == nil || message.Receipt.Size() > largestReceipt {
		return
	}
	if p.receipt = message.Receipt; r.custody.hear(p.receipt, p.marked) {
		r.passOnCustody()
	}
}

func (r *Reactor) doubt(p *peer, ids ...ID) {
	if p.pulls && len(ids) > 0 {
		p.doubts = appendUpTo(p.doubts, 2*r.pool.limits.Txs, ids...)
		ring(p.soon)
	}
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
			ring(p.soon)
		}
	}
}

// settle finds what has become of a peer's announcements, just after it was chosen which to ask for.
// A receipt speaks for the nodes beyond this one too, so whatever stopped here must be excepted from it.
func (r *Reactor) settle(p *peer) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	p.account.settle(func(id ID) (serial uint64, known bool) {
		if e := r.pool.queue.byID[id]; e != nil {
			if e.doubted {
				r.doubt(p, id)
			}
			return e.serial, e.serial > 0
		}
		if r.pool.saved.Has(id) {
			return 0, true
		}
		if _, coming := r.asked[id]; coming || len(p.offered) > 0 && !r.pool.refused[id] {
			return 0, false
		}
		r.doubt(p, id)
		return 0, true
	})
}
