package signer

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A validator renews its call while it has something to say, so that a node which has just started hears a fresh one.
	renewTicks = 10
	// callTicks is how long a call counts if it is not renewed.
	callTicks = 50
	// newsTicks is how many bulletins in a row carry the same news, since a reader sees only the latest.
	newsTicks = 3
	// maxSkew is how far from our clock a call's time may be. One from the far future would hide all that follow it.
	maxSkew = 10 * time.Minute
)

// A probeTable holds the latest call of each known validator, verified. Nothing else gets a place in it, so nothing can be crowded out.
type probeTable map[address]entry

type entry struct {
	call
	heardAt       int      // a tick
	recalledUntil int      // the tick until which it is passed on though it has lapsed, so that its validator learns why it is not heard
	warranted     Position // of the validator's latest warrant
	ownTime       int64    // of the latest call by its own key
	// noting is the last call that came with its [call.Noted]. Anyone can strip one of that, and be the first to pass it on.
	noting call
}

// yieldsTo goes by who signed before it goes by time, so that a key whose warrant has been replaced
// cannot hide its validator's calls behind later dates. Warrants don't expire, since none can be renewed in a stall.
func (e entry) yieldsTo(c call, tick int) bool {
	switch {
	case c.Time == e.Time && c.authority() == e.authority() && c.Noted != "":
		return e.Noted == ""
	case c.Warrant == nil:
		return c.Time > e.ownTime
	case e.warranted.after(c.Warrant.at()):
		return false
	case e.Warrant == nil:
		return c.Time > e.Time && (e.Time == 0 || e.lapsed(tick))
	}
	return c.Warrant.at().after(e.warranted) || c.Time > e.Time
}

func (e entry) replacedBy(c call, tick int) entry {
	if c.Noted != "" {
		e.noting = c
	}
	if e.call, e.heardAt = c, tick; c.Warrant == nil {
		e.ownTime = c.Time
	} else {
		e.warranted = c.Warrant.at()
	}
	return e
}

func (e entry) lapsed(tick int) bool { return tick >= e.heardAt+callTicks }

// hides reports whether a call that has lapsed keeps its validator's question from being heard: it has a later warrant, or was dated ahead.
func (e entry) hides(c call, now time.Time, tick int) bool {
	return c.Says&asking != 0 && e.lapsed(tick) && (c.Warrant != nil && e.warranted.after(c.Warrant.at()) || e.Time > max(c.Time, now.UnixNano()))
}

// hear takes the calls that are new, of the validators that it may.
func (r probeTable) hear(chainID string, heard map[string]bulletin, wanted func(address) bool, now time.Time, tick int, liars map[string]error) {
	offers := map[address][]offer[call]{}
	earliest, latest := now.Add(-maxSkew).UnixNano(), now.Add(maxSkew).UnixNano()
	for peer, b := range heard {
		for _, c := range b.Calls {
			if c.Time > earliest && c.Time < latest && r[c.from].yieldsTo(c, tick) && wanted(c.from) {
				offers[c.from] = append(offers[c.from], offer[call]{peer, c})
			} else if e := r[c.from]; e.hides(c, now, tick) && tick >= e.recalledUntil+callTicks {
				e.recalledUntil = tick + newsTicks
				r[c.from] = e
			}
		}
	}
	learnCalls(chainID, offers)
	for from, offered := range offers {
		newest := func(a, b call) int {
			return cmp.Or(b.authority().compare(a.authority()), cmp.Compare(b.Time, a.Time), cmp.Compare(b.Noted, a.Noted))
		}
		if c, found := bestTrue(offered, newest, func(c call) error { return c.verify(chainID) }, liars); found {
			r[from] = r[from].replacedBy(c, tick)
		}
	}
}

// who lists the validators whose call has not lapsed, makes a statement, and was signed after a time.
func (r probeTable) who(says statement, since time.Time, tick int) map[address]call {
	callers := map[address]call{}
	for from, e := range r {
		if e.Says&says == says && !e.lapsed(tick) && e.signedAfter(since) {
			callers[from] = e.call
		}
	}
	return callers
}

func (r probeTable) lastQuestion(tick int) (asked int64) {
	for _, c := range r.who(asking, time.Time{}, tick) {
		asked = max(asked, c.Time)
	}
	return asked
}

// An offer is something signed, as a peer sent it, and not yet verified.
type offer[T any] struct {
	peer   string
	signed T
}

// bestTrue returns the best offer that verifies. An honest peer passes on only what it has verified, so
// a peer with one false offer is a liar, and its others are not tried. A tick therefore costs at
// most one verification for each validator, and one for each peer.
func bestTrue[T any](offers []offer[T], order func(a, b T) int, verify func(T) error, liars map[string]error) (best T, found bool) {
	slices.SortFunc(offers, func(a, b offer[T]) int { return cmp.Or(order(a.signed, b.signed), cmp.Compare(a.peer, b.peer)) })
	for _, o := range offers {
		if liars[o.peer] != nil {
			continue
		}
		if err := verify(o.signed); err != nil {
			liars[o.peer] = fmt.Errorf("it sent the signing guard a forgery: %w", err)
			continue
		}
		return o.signed, true
	}
	return best, false
}
