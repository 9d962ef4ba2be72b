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

// putOff says since when so many of a peer's offers have waited. They wait together, so that no number of them lengthens that.
type putOff struct {
	offers int
	since  time.Time
}

// awaits reports whether a peer's first offer waits for another peer's delivery. The longest time runs from when it was put off, so
// no number of strangers can lengthen it, by taking turns or by delivering into a queue of their own junk.
func (p *peer) awaits(other *peer, now time.Time) bool {
	if other == nil || other == p || p.listed && !other.listed {
		return false
	}
	if p.putOff.offers == 0 {
		p.putOff = putOff{len(p.offered), now}
	}
	waited := now.Sub(p.putOff.since)
	if !other.listed {
		return waited < answerTime/4
	}
	asked := cmp.Or(other.asked[p.offered[0]], now) // if it has come, it is looked for again after its check
	return waited < 3*answerTime && now.Sub(asked) < min(2*other.answers+lateBy, answerTime)
}

// want chooses what to ask of a peer. It stops at an offer that another peer is bringing, which the later ones would otherwise pass.
// Now and then it looks again at what it has asked before.
func (r *Reactor) want(p *peer, review bool) (wanted []ID) {
	now := time.Now()
	if review {
		r.expire(p, now)
	}
	for len(p.offered) > 0 && len(p.asked) < maxAsked && p.inbox.isHalfEmpty() && !p.awaits(r.fetching[p.offered[0]], now) {
		id := p.offered[0]
		p.offered, p.putOff.offers = p.offered[1:], max(0, min(p.putOff.offers, len(p.offered))-1)
		if _, asked := p.asked[id]; !asked && !r.pool.Knows(id) && !r.pool.refusedLately(id) {
			if p.listed { // it is this one's turn now
				delete(r.fetching, id)
			}
			r.expect(id, p, now)
			wanted = append(wanted, id)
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
			offered, coming = max(offered, r.unasked(p)), coming+len(p.asked) // which has its inbox too
		}
	}
	return offered + coming
}

// unasked is about how many of a peer's offers are new, and no other peer is bringing. A sample shows how many are only reminders.
func (r *Reactor) unasked(p *peer) int {
	const samples = 8
	count, unknown := len(p.offered), 0
	if count == 0 {
		return 0
	}
	for i := range samples {
		if !r.pool.Knows(p.offered[(2*i+1)*count/(2*samples)]) {
			unknown++
		}
	}
	count = count * unknown / samples
	if other := r.fetching[p.offered[0]]; other != nil && other != p && other.listed {
		return max(0, count-len(other.asked))
	}
	return count
}
