package pool

import (
	"slices"
	"strconv"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/wait"
)

// A node sends its clients' transactions to its peers unasked, and says who those are. They need not then offer them to each other,
// which among seven peers would take more bytes than the transactions do. One that a push has missed asks for those offers after all.

// largestAudience bounds what a message says of it.
const largestAudience = 64

// An audience is those who have been sent a transaction, by the first bytes of their ids. It is never changed.
type audience []uint64

func tagOf(id p2p.ID) uint64 {
	tag, _ := strconv.ParseUint(string(id[:min(len(id), 16)]), 16, 64) // CometBFT has checked it
	return tag
}

func (a audience) has(p *peer) bool { return slices.Contains(a, p.tag) }

// takesPushes is false of a stock node only because that is sent everything anyway.
func (p *peer) takesPushes() bool { return p.pulls && !p.bystander }

// countAudience is called under the lock, when peers come, go or change.
func (r *Reactor) countAudience() {
	r.audience = nil
	for _, p := range r.peers {
		if p.takesPushes() && len(r.audience) < largestAudience {
			r.audience = append(r.audience, p.tag)
		}
	}
}

// audienceOf believes only a listed peer. A stranger could otherwise keep others' transactions from spreading.
func audienceOf(p *peer, m *Message) audience {
	if !p.listed || m.Pushed == 0 || len(m.PushedTo) > largestAudience {
		return audience{p.tag}
	}
	return append(m.PushedTo, p.tag)
}

// lack has every peer asked for the offers that it has left out.
func (r *Reactor) lack() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		p.toAsk = p.pulls
		wait.Ring(p.soon)
	}
}

// makeUp offers a peer what it was thought to have been sent. It does so only once for each transaction, so to ask gains a stranger nothing.
func (r *Reactor) makeUp(p *peer) {
	entries := r.pool.entriesAfter(p.madeUpTo)
	if p.lacking = false; len(entries) == 0 {
		return
	}
	p.madeUpTo = entries[len(entries)-1].arrival
	r.offer(p, slices.DeleteFunc(entries, func(e *entry) bool { return !e.told.has(p) }))
}
