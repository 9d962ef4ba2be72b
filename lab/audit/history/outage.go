package history

import (
	"slices"
	"sort"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// Bound is the longest that a payment may wait.
const Bound = 60 * time.Second

// An Outage is a time in which injected faults left the chain without a quorum, and no payment was saved.
type Outage struct {
	Span
	Excused bool // it does not count towards anyone's wait
}

func (r *Run) traceOutages() {
	saves := r.SaveTimes()
	for _, span := range spansWhere(r.turningPoints(r.Main), func(t time.Time) bool { return !r.hasHonestQuorum(r.Main, t) }) {
		// Stragglers are still saved just after a fault begins, and a liar may go on voting. Whatever
		// the faults, there was no outage while payments were being saved.
		first := sort.Search(len(saves), func(i int) bool { return saves[i].After(span.From) })
		for _, save := range saves[first:] {
			if !span.Holds(save) {
				break
			}
			r.addOutage(Span{span.From, save})
			span.From = save
		}
		if span.To.After(r.End()) && r.goesOnWithLiars(r.Main, r.End()) { // the load is over, so only blocks can show it
			span.To = r.lastResumed()
		}
		r.addOutage(span)
	}
	for _, leg := range r.Handoffs() {
		r.excuseFalseClaims(leg)
	}
	slices.SortFunc(r.Outages, func(a, b Outage) int { return a.From.Compare(b.From) })
}

// lastResumed is when the chain's last unbroken run of blocks began.
func (r *Run) lastResumed() time.Time {
	height := r.Main.TipAt(r.End())
	for height > r.Main.First && r.Main.SeenAt(height).Sub(r.Main.SeenAt(height-1)) < r.fewBlocks() {
		height--
	}
	return r.Main.SeenAt(height)
}

func (r *Run) addOutage(span Span) {
	if span.Length() > time.Second+2*r.Manifest.BlockTime {
		r.Outages = append(r.Outages, Outage{span, span.Length() > Bound})
	}
}

// excuseFalseClaims covers a swap that liars brought about before R: their claims do not start the clock.
func (r *Run) excuseFalseClaims(leg *Leg) {
	handoff := leg.Handoff
	stall := Span{handoff.Seen, Earliest(r.Main.SeenAt(handoff.Height+1), r.ReadyAt(leg, TwoThirds))}
	if stall.Length() > 0 && r.tookFalseClaims(leg) {
		r.Outages = append(r.Outages, Outage{stall, true})
	}
}

// tookFalseClaims reports whether some of the new set were lying before L, and the claims of the rest were no quorum.
func (r *Run) tookFalseClaims(leg *Leg) bool {
	set, claimed := leg.Handoff.NextSet, r.Claimed(leg)
	lied := func(address verify.Address) bool {
		return slices.ContainsFunc(r.Main.NodesOf(address), func(node string) bool { return r.held(node, Span{leg.Approved, leg.Handoff.Seen}, []string{"lie"}) })
	}
	return set.PowerOf(lied) > 0 && !set.Quorum(func(address verify.Address) bool { return claimed[address] && !lied(address) })
}

// Claimed has the keys whose heartbeats are in the blocks between a plan's approval and its L.
func (r *Run) Claimed(leg *Leg) map[verify.Address]bool {
	claimed := map[verify.Address]bool{}
	for block, message := range r.Main.Messages() {
		if heartbeat, ok := message.Body.(*Heartbeat); ok && !heartbeat.Leaving && leg.ApprovedHeight <= block.Height && block.Height < leg.Handoff.Height {
			claimed[heartbeat.Validator] = true
		}
	}
	return claimed
}

// SaveTimes lists when payments were saved on the chain that changes hands, in order.
func (r *Run) SaveTimes() []time.Time {
	var times []time.Time
	for _, payment := range r.Payments {
		if payment.Chain == r.Main && payment.Kind != record.Probe && payment.Saved.Before(Never) {
			times = append(times, payment.Saved)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// Counted is how much of a span counts against the bound: all but the excused outages.
func (r *Run) Counted(span Span) time.Duration {
	var counted time.Duration
	for _, outage := range r.Outages {
		if !outage.Excused || outage.Overlap(span) == 0 {
			continue
		}
		counted += max(0, outage.From.Sub(span.From))
		span.From = Earliest(outage.To, span.To)
	}
	return counted + span.Length()
}
