package relay

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.org/changeover/internal/ibcclient"
)

const (
	// patienceSpread is the most, as a share, that is added to a patience so that rivals don't all act at once.
	patienceSpread = 0.6
	// overlookedAfter is how many patiences a message may wait while others work on its lane.
	overlookedAfter = 6
	// rivalsPace is how many overdue messages a rival must settle in two patiences, to be left the rest.
	rivalsPace = 100
	// mostVanished is how many messages that seem settled are remembered on a lane.
	mostVanished = 10_000
)

// vigil is how a relayer of last resort decides what to carry on one lane. It carries a message that
//
//   - is abandoned: nobody else has settled anything on the lane for a whole patience, while something waited;
//   - or is overlooked: others are at work, but have left it for several patiences, or for a third of its life.
//
// It goes by To's clock and by what state shows, and so cannot tell a relayer from another of its own kind.
// So the first of several to act makes the others wait. For those that act together, see [vigil.claim].
type vigil struct {
	least, patience time.Duration

	waiting map[owed]*sighting
	// vanished have left the backlog, perhaps only on the word of an endpoint that has stopped, or lies. One that returns has waited all along.
	vanished *simplelru.LRU[owed, *sighting]
	listed   time.Time // when the lane last was

	othersWorked clock // when someone else was last seen to settle a message
	abandoned    bool
	led          clock // when it was last seen to settle one itself, unless it has lost one to another since
	claimed      clock // when it began its claim, likewise
	claiming     owed  // the message of its last claim
	beaten       clock // when another settled that
	heldBack     clock // since when overdue messages have been left to rivals
	rivalsDid    int   // how many of them those have settled since
}

// owed names a message on a lane.
type owed struct {
	kind     msgKind
	sequence uint64
}

type sighting struct {
	since   clock
	planned bool                 // it could have been sent. Until then a timeout is only a packet on its way.
	sender  string               // known once it is chosen
	listed  ibcclient.Commitment // of the packet that has that sender
	ours    bool
	left    clock // when it last vanished
}

func newVigil(least time.Duration) *vigil {
	vanished, _ := simplelru.NewLRU[owed, *sighting](mostVanished, nil) // fails only on a size below one
	return &vigil{vanished: vanished, least: least, patience: least + time.Duration(rand.Float64()*patienceSpread*float64(least))}
}

// cleared lists the packets that waited to be received, and to which From no longer commits.
func (v *vigil) cleared(b backlog) (sequences []uint64) {
	for key := range v.waiting {
		if _, committed := b.sentByFrom[key.sequence]; key.kind == receive && !committed {
			sequences = append(sequences, key.sequence)
		}
	}
	slices.Sort(sequences)
	return sequences
}

// observe notes what is new in a lane's backlog, and what has gone from it.
func (v *vigil) observe(b backlog, now clock) {
	was := v.waiting
	v.waiting = make(map[owed]*sighting, len(was))
	note := func(kind msgKind, sent commitments, sequences ...uint64) {
		for _, sequence := range sequences {
			key := owed{kind, sequence}
			s := was[key]
			if s == nil {
				s = v.sight(key, now)
			}
			if s.listed != sent[sequence] { // one of two endpoints has lied
				s.listed, s.sender = sent[sequence], ""
			}
			s.since, v.waiting[key] = s.since.atMost(now), s
		}
	}
	note(receive, b.sentByFrom, b.inbound...)
	note(acknowledge, b.sentByTo, b.received...)
	note(timeOut, b.sentByTo, b.unreceived...)
	if b.fromClosed && !b.toClosed {
		note(confirmClose, nil, 0)
	}
	v.othersWorked, v.beaten = v.othersWorked.atMost(now), v.beaten.atMost(now)
	lost := false
	for key, gone := range was {
		switch {
		case v.waiting[key] != nil, key.kind == timeOut && !gone.planned:
		case key.kind == receive && b.wasRefunded(key.sequence): // by work in the other direction, perhaps our own
			gone.left = now
			v.vanished.Add(key, gone)
		case gone.ours:
			v.led, v.claimed = now, clock{}
		default:
			v.othersWorked, v.abandoned, gone.left = now, false, now
			v.vanished.Add(key, gone)
			if key == v.claiming {
				v.beaten = now
			}
			if gone.sender != "" {
				lost, v.rivalsDid = true, v.rivalsDid+1
			}
		}
	}
	if lost {
		v.led, v.claimed = clock{}, clock{}
	}
}

// sight is for a message that the last backlog lacked.
func (v *vigil) sight(key owed, now clock) *sighting {
	s, returned := v.vanished.Peek(key)
	if !returned {
		return &sighting{since: now}
	}
	if v.vanished.Remove(key); key == v.claiming {
		v.beaten = clock{}
	}
	if s.left.blocksSince(now) == 0 { // this is no older reading, so nobody had settled it after all
		v.othersWorked = clock{}
	}
	return s
}

// ripe picks the sequences whose contents are worth a search. While relayers work there are none, so that
// watching costs the chains little. It passes over those of senders that are not served, who may have sent any number.
func (v *vigil) ripe(kind msgKind, sequences []uint64, now clock, serves func(sender string) bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(sequences), func(sequence uint64) bool {
		s := v.waiting[owed{kind, sequence}]
		return !v.hadGrace(s, now) || s.sender != "" && !serves(s.sender)
	})
}

// hadGrace reports whether relayers have had their chance at a message. They get it even on an abandoned
// lane, or one that came back would never be noticed.
func (v *vigil) hadGrace(s *sighting, now clock) bool { return now.waitedSince(s.since) >= v.least/2 }

// choose returns those of a lane's planned messages that are abandoned or overlooked, and those that they depend on.
func (v *vigil) choose(planned []pendingMsg, now clock) []pendingMsg {
	for _, m := range planned {
		s := v.sightingOf(m)
		if m.kind == timeOut && !s.planned {
			s.since = now
		}
		s.planned = true
		if min(now.waitedSince(s.since), now.waitedSince(v.othersWorked)) >= v.patience {
			v.abandoned = true
		}
	}
	var chosen []pendingMsg
	last := map[msgKind]pendingMsg{} // of each kind that is chosen
	for _, m := range slices.Backward(planned) {
		s := v.sightingOf(m)
		due := v.hadGrace(s, now) && (v.abandoned || v.overlooked(m, s, now))
		for _, later := range last {
			due = due || later.dependsOn(m)
		}
		if due {
			chosen, last[m.kind] = append(chosen, m), m
			s.sender = m.sender()
		}
	}
	slices.Reverse(chosen)
	return chosen
}

func (v *vigil) overlooked(m pendingMsg, s *sighting, now clock) bool {
	if now.waitedSince(s.since) >= overlookedAfter*v.patience {
		return true
	}
	// It has used a third of its life if it would not outlast twice its wait so far. The more patient let it use a little more.
	times := 2 * float64(v.least) / float64(v.patience)
	return m.expiresWithin(now, time.Duration(times*float64(now.time.Sub(s.since.time))), uint64(times*float64(now.blocksSince(s.since))))
}

func (e pendingMsg) expiresWithin(now clock, period time.Duration, blocks uint64) bool {
	later := clock{now.height, now.time.Add(period)}
	later.height.RevisionHeight += blocks
	return e.kind == receive && later.expired(e.packet)
}

// claim has a relayer that does not lead on a lane send only the first of its messages, in a transaction of its
// own. Rivals choose the same one, and a mempool refuses for nothing a transaction that is wholly redundant.
// The winner then leads and sends the rest, and the others stand back. Batches that merely overlap would both be paid for.
func (v *vigil) claim(chosen []pendingMsg, now clock) []pendingMsg {
	if len(chosen) == 0 || now.waitedSince(v.led) < v.least {
		v.heldBack = clock{}
		return chosen
	}
	if v.heldBack == (clock{}) || v.rivalsDid >= rivalsPace {
		v.heldBack, v.rivalsDid = now, 0
	} else if now.waitedSince(v.heldBack) >= 2*v.patience { // whoever wins the claims is too slow, or means to be
		return chosen
	}
	first := chosen[0]
	switch waited := now.waitedSince(v.claimed); {
	case now.waitedSince(v.beaten) < v.patience && !first.expiresWithin(now, v.patience+expiryMargin, uint64(v.patience/time.Second)+expiryMarginBlocks):
		return nil // the winner is sending the rest
	case waited >= 2*v.least:
		v.claimed = now
	case waited >= v.least: // nobody has got it through, and it must not hold up the rest
		return chosen
	}
	first.alone, v.claiming = true, owed{first.kind, first.packet.sequence}
	return []pendingMsg{first}
}

// carried notes a message as settled by ourselves.
func (v *vigil) carried(m pendingMsg) { v.sightingOf(m).ours = true }

func (v *vigil) sightingOf(m pendingMsg) *sighting { return v.waiting[owed{m.kind, m.packet.sequence}] }

// waitedSince counts a block as at most a second. A relayer needs a few blocks, however slow they are.
func (c clock) waitedSince(earlier clock) time.Duration {
	if earlier == (clock{}) {
		return math.MaxInt64
	}
	return min(c.time.Sub(earlier.time), time.Duration(c.blocksSince(earlier))*time.Second)
}

// atMost keeps one false header from putting a moment in the future, where no wait would ever begin.
func (c clock) atMost(now clock) clock {
	if c.blocksSince(now) > 0 || c.time.After(now.time) {
		return now
	}
	return c
}

func (c clock) blocksSince(earlier clock) uint64 {
	return c.height.RevisionHeight - min(c.height.RevisionHeight, earlier.height.RevisionHeight)
}
