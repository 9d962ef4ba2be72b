package pool

import (
	"slices"
	"time"
)

const (
	// maxAsked is how many transactions may be on their way from one peer, or waiting for their check.
	maxAsked = 1024
	// answerTime is how long a peer has to answer.
	answerTime = time.Second
)

// spare is an offer that is put off, because another peer is bringing the same transaction.
type spare struct {
	id    ID
	since time.Time
}

// putOff is how long a peer's offer waits for another peer's delivery. The time runs from the offer, so
// no number of strangers can lengthen it, by taking turns or by delivering into a queue of their own junk.
func putOff(offering, other *peer) time.Duration {
	switch {
	case other == nil || other == offering:
		return 0
	case other.listed: // if it fails, there is time for one more to try, before all do
		return 3 * answerTime
	case offering.listed:
		return 0
	default:
		return answerTime / 4
	}
}

// want chooses what to ask of a peer. Now and then it looks again at what it has put off, or asked before.
func (r *Reactor) want(p *peer, review bool) (wanted []ID) {
	now := time.Now()
	hasRoom := func() bool { return len(p.asked) < maxAsked && p.inbox.isHalfEmpty() }
	// consider reports whether it is done with an offer.
	consider := func(s spare) bool {
		if now.Sub(s.since) < putOff(p, r.fetching[s.id]) {
			return false
		}
		if _, asked := p.asked[s.id]; !asked && !r.pool.Knows(s.id) && !r.pool.refusedLately(s.id) {
			r.expect(s.id, p, now)
			wanted = append(wanted, s.id)
		}
		return true
	}
	if review {
		r.expire(p, now)
		p.spare = slices.DeleteFunc(p.spare, func(s spare) bool { return hasRoom() && consider(s) })
	}
	for ; len(p.offered) > 0 && hasRoom() && len(p.spare) < 8*maxAsked; p.offered = p.offered[1:] {
		if s := (spare{p.offered[0], now}); !consider(s) {
			p.spare = append(p.spare, s)
		}
	}
	return wanted
}

// expect notes that a peer was asked for a transaction at some time or, if that is zero, that it has sent it.
func (r *Reactor) expect(id ID, p *peer, asked time.Time) {
	p.asked[id] = asked
	if other := r.fetching[id]; other == nil || p.listed && !other.listed {
		r.fetching[id] = p
	}
}

func (r *Reactor) expire(p *peer, now time.Time) {
	if now.Sub(p.reviewed) < answerTime/4 {
		return
	}
	p.reviewed = now
	for id, at := range p.asked {
		if !at.IsZero() && now.Sub(at) > answerTime {
			r.release(id, p)
		}
	}
}

// release ends what was expected of a peer.
func (r *Reactor) release(id ID, p *peer) {
	if delete(p.asked, id); r.fetching[id] == p {
		delete(r.fetching, id)
	}
}

func (r *Reactor) backlogged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return p.listed && len(p.offered)+len(p.asked) >= maxAsked/2 })
}
