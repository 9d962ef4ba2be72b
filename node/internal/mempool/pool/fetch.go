package pool

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxAsked is how many transactions may be on their way from one peer, or waiting for their check.
	// It is a round trip of 240 ms at twice the rate of a peak.
	maxAsked = 4096
	// answerTime is the longest that a peer has to answer. Another is asked sooner, once it has taken twice its usual time and lateBy more.
	answerTime, lateBy = time.Second, 50 * time.Millisecond
)

// spare is an offer that is put off, because another peer is bringing the same transaction.
type spare struct {
	id           ID
	since, until time.Time
}

// putOff is until when a peer's offer waits for another peer's delivery. The longest time runs from the offer, so
// no number of strangers can lengthen it, by taking turns or by delivering into a queue of their own junk.
func putOff(s *spare, offering, other *peer, now time.Time) time.Time {
	switch {
	case other == nil || other == offering, offering.listed && !other.listed:
		return now
	case !other.listed:
		return s.since.Add(answerTime / 4)
	}
	asked := cmp.Or(other.asked[s.id], now) // if it has come, it is looked for again after its check
	late, longest := asked.Add(min(2*other.answers+lateBy, answerTime)), s.since.Add(3*answerTime)
	if late.After(longest) {
		return longest
	}
	return late
}

// want chooses what to ask of a peer. Now and then it looks again at what it has put off, or asked before.
func (r *Reactor) want(p *peer, review bool) (wanted []ID) {
	now := time.Now()
	hasRoom := func() bool { return len(p.asked) < maxAsked && p.inbox.isHalfEmpty() }
	// consider reports whether it is done with an offer.
	consider := func(s *spare) bool {
		other := r.fetching[s.id]
		if s.until = putOff(s, p, other, now); now.Before(s.until) {
			return false
		}
		if _, asked := p.asked[s.id]; !asked && !r.pool.Knows(s.id) && !r.pool.refusedLately(s.id) {
			if p.listed { // it is this one's turn now
				delete(r.fetching, s.id)
			}
			r.expect(s.id, p, now)
			wanted = append(wanted, s.id)
		}
		return true
	}
	if review {
		r.expire(p, now)
		kept := p.spare[:0]
		for _, s := range p.spare {
			if now.Before(s.until) || !hasRoom() || !consider(&s) {
				kept = append(kept, s)
			}
		}
		p.spare = kept
	}
	for ; len(p.offered) > 0 && hasRoom() && len(p.spare) < 4*maxAsked; p.offered = p.offered[1:] {
		if s := (spare{id: p.offered[0], since: now}); !consider(&s) {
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

// backlog is about how many transactions the listed peers hold that this node has yet to take in. They may all offer the same.
// What gathered while the node was behind is no backlog: blocks have run nearly all of it, as the node is about to find.
func (r *Reactor) backlog() int {
	if last := r.wasBehind.Load(); last != nil && time.Since(*last) < staleAfter {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	offered, coming := 0, 0
	for _, p := range r.peers {
		if p.listed {
			offered, coming = max(offered, len(p.offered)), coming+len(p.asked) // which has its inbox too
		}
	}
	return offered + coming
}
