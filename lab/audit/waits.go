package audit

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// quiet is the shortest stretch without a saved payment that counts as disruption.
const quiet = 10 * time.Second

func waits() Group {
	return Group{"At most 60 seconds, and a stall rather than a fork", []Check{
		{ID: "4.1", Title: "Every transaction is committed within 60 s", run: func(a *auditor) { a.savedInTime(); a.paymentsSucceed() }},
		{ID: "4.2", Title: "Nothing pending at R is left behind", run: (*auditor).nothingLeftBehind},
		{ID: "4.3", Title: "All disruption fits one 60 s window", run: (*auditor).disruptionFitsOneWindow},
		{ID: "4.4", Title: "With both sets ready, the handoff happens", run: (*auditor).handoffHappens},
		{ID: "4.5", Title: "No handoff, and no block above it, without a quorum", run: (*auditor).noThresholdIsLowered},
		{ID: "4.6", Title: "Nothing is reported committed during a stall", run: (*auditor).nothingSavedInAStall},
		{ID: "4.7", Title: "A stall ends by itself within 60 s of the quorum's return", run: (*auditor).stallsEnd},
	}}
}

// clock says how long something waited, for a time that may be Never.
func (a *auditor) clock(from, to time.Time) (waited time.Duration, late bool) {
	waited = a.Counted(history.Span{From: from, To: to})
	return waited, waited > history.Bound
}

// savedInTime holds from the start, not just from R: an old set with a quorum has no excuse.
func (a *auditor) savedInTime() {
	if slices.ContainsFunc(a.Outages, func(outage history.Outage) bool { return outage.Excused }) {
		a.caveatf("Waits were not counted while faults left the chain without a quorum.")
	}
	for _, payment := range a.Payments {
		waited, late := a.clock(payment.Due, payment.Saved)
		switch {
		case payment.Chain != a.Main || !late:
		case payment.Height == 0:
			a.failf("%s, due at height %d, was never saved", payment, a.Main.TipAt(payment.Due))
		default:
			a.failf("%s, saved at height %d, waited %.1f s", payment, payment.Height, waited.Seconds())
		}
	}
}

// paymentsAreSaved is the part of 4.1 that waiting can still mend.
func (a *auditor) paymentsAreSaved() {
	for _, payment := range a.Payments {
		if payment.Height == 0 && a.HasQuorum(payment.Chain, a.End()) {
			a.failf("%s is not saved", payment)
		}
	}
}

func (a *auditor) nothingLeftBehind() {
	for _, payment := range a.Payments {
		if _, late := a.clock(payment.Due, payment.Saved); late && payment.Chain == a.Main && payment.Accepted && payment.Height == 0 {
			a.failf("%s was accepted, and then vanished", payment)
		}
	}
	for _, leg := range a.Legs {
		ready := a.ReadyAt(leg, history.TwoThirds)
		for _, payment := range a.Payments {
			pending := payment.Chain == a.Main && payment.Due.Before(ready) && payment.Saved.After(ready)
			if _, late := a.clock(ready, payment.Saved); pending && late {
				a.failf("%s was pending at R, and not saved 60 s later", payment)
			}
		}
	}
}

// disruptions lists the stretches in which a payment was waiting and none was saved, each drawn out
// until the backlog that it left had been saved too.
func (a *auditor) disruptions() (stretches []history.Span) {
	payments := slices.DeleteFunc(slices.Clone(a.Payments), func(p *history.Payment) bool { return p.Chain != a.Main || p.Kind == record.Probe })
	var previous time.Time
	oldest := 0 // the payment due first, of those not saved by previous
	for _, save := range append(a.SaveTimes(), history.Never) {
		for oldest < len(payments) && (!payments[oldest].Saved.After(previous) || payments[oldest].Height == 0 && save.Before(history.Never)) {
			oldest++ // one that is lost is 4.1's business, unless nothing was saved after it
		}
		if oldest == len(payments) {
			break
		}
		if from := history.Latest(previous, payments[oldest].Due); save.Sub(from) >= quiet {
			stretches = append(stretches, history.Span{From: from, To: backlogCleared(payments[oldest:], save)})
		}
		previous = save
	}
	return stretches
}

func backlogCleared(payments []*history.Payment, resumed time.Time) time.Time {
	cleared := resumed
	for _, payment := range payments {
		if payment.Due.After(resumed) {
			break
		}
		if payment.Height != 0 {
			cleared = history.Latest(cleared, payment.Saved)
		}
	}
	return cleared
}

func (a *auditor) disruptionFitsOneWindow() {
	stretches := a.disruptions()
	for i, leg := range a.Legs {
		period := history.Span{From: a.ReadyAt(leg, history.TwoThirds), To: history.Never}
		if i+1 < len(a.Legs) {
			period.To = a.Legs[i+1].Approved
		}
		opened := history.Never // of the one window that the switch may have
		for _, stretch := range stretches {
			if period.Overlap(stretch) == 0 {
				continue
			}
			from := history.Latest(stretch.From, period.From)
			if !a.causedByFault(stretch) {
				opened = history.Earliest(opened, from)
				from = opened
			}
			if lasted, late := a.clock(from, stretch.To); late {
				a.failf("disruption that began at height %d was not over %.0f s later", a.Main.TipAt(from), min(lasted, a.Last.Sub(from)).Seconds())
			}
		}
	}
}

// causedByFault reports whether a stretch began under a temporary fault on those who were deciding blocks, just
// after any such fault began or ended, or ran into an outage.
func (a *auditor) causedByFault(stretch history.Span) bool {
	// A stretch begins with the last block that got through, so its cause may come a block later.
	onset := history.Span{From: stretch.From.Add(-quiet), To: stretch.From.Add(2*time.Second + 2*a.Manifest.BlockTime)}
	for _, fault := range a.Faults {
		span := fault.Span()
		inTime := onset.Holds(span.From) || span.To.Before(history.Never) && span.Overlap(onset) > 0
		if inTime && fault.Excuses() && a.holdsADecider(fault, history.Latest(span.From, stretch.From)) {
			return true
		}
	}
	return slices.ContainsFunc(a.Outages, func(outage history.Outage) bool { return outage.Overlap(stretch) > 0 })
}

// holdsADecider reports whether a fault was on a validator of one of the next blocks after t, or on its sentry.
func (a *auditor) holdsADecider(fault *history.Fault, t time.Time) bool {
	held := func(address verify.Address) bool {
		return slices.ContainsFunc(a.Main.NodesOf(address), func(node string) bool { return a.Holds(fault, node) })
	}
	tip := a.Main.TipAt(t)
	return slices.ContainsFunc([]*verify.Set{a.Main.SetAt(tip + 1), a.Main.SetAt(tip + 2)}, func(set *verify.Set) bool { return set != nil && set.PowerOf(held) > 0 })
}

// handoffHappens allows the gate the plan's patience, and then the usual bound.
func (a *auditor) handoffHappens() {
	for _, leg := range a.Legs {
		cancelled := slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool {
			return fault.Do == "cancel" && !fault.Began.IsZero() && (fault.For == 0 || fault.Began.After(leg.Renewed))
		})
		if leg.Handoff != nil || cancelled {
			continue
		}
		if leg.NewSet() == nil && (leg.Source == record.SourceHub && a.canBeAsked(a.Hub) || leg.Source != record.SourceHub && !a.Stalled()) {
			a.failf("the sets of the %s are unknown: %v", leg.Source, leg.SourceErr)
		}
		connected := func(node string, t time.Time) bool {
			return a.AtTip(node, t) && a.HasQuorum(a.Main, t) && (leg.Source != record.SourceHub || a.links[0].WorkingAt(t))
		}
		// The gate's patience starts again whenever more power becomes ready.
		settled := a.lastToBeReady(leg)
		for _, span := range a.ReadySpans(leg, history.Quorum, connected) {
			if ready := span.Overlap(history.Span{From: settled, To: a.End()}); ready > a.Manifest.Patience+history.Bound {
				a.failf("quorums of both sets were ready for %.0f s, and there was no handoff", ready.Seconds())
			}
		}
	}
}

// lastToBeReady is when the last member of a leg's new set that ever reached the tip first did.
func (a *auditor) lastToBeReady(leg *history.Leg) time.Time {
	last := leg.Renewed
	for _, node := range a.Manifest.Nodes {
		if set := leg.NewSet(); set != nil && node.Chain == a.Main.ID && set.Has(verify.AddressOf(node.PubKey)) {
			if first := a.firstAtTip(node.Name, leg.Approved); first.Before(history.Never) {
				last = history.Latest(last, first)
			}
		}
	}
	return last
}

func (a *auditor) firstAtTip(node string, since time.Time) time.Time {
	for _, e := range a.Statuses[node] {
		if e.At.After(since) && a.AtTip(node, e.At) {
			return e.At
		}
	}
	return history.Never
}

func (a *auditor) noThresholdIsLowered() {
	for _, leg := range a.Handoffs() {
		set, claimed := leg.Handoff.NextSet, a.claimedBefore(leg)
		if !set.Quorum(claimed) {
			a.failf("the old set handed over at L = %d, though only %d of the new set's %d had ever been ready", leg.Handoff.Height, set.PowerOf(claimed), set.Total)
		}
		for _, block := range a.Main.Changes() {
			during := leg.Handoff.Height < block.Height && block.Height < leg.Until
			if during && block.NextSet.Within(leg.Handoff.Set) && leg.Find(block.NextSet, 0, block.Height) < 0 && !block.NextSet.Within(set) {
				a.failf("power returned to the old set at height %d", block.Height+1)
			}
		}
	}
	for said, claim := range strays(a.Main) {
		set := a.Main.SetAt(claim.Height)
		if node, honest := a.honestServer(claim.Servers...); honest && set != nil && len(said.Commits) > 0 && !said.SignedBy(set, claim) {
			a.failf("%s committed a block at height %d without a quorum of that height's set", node, claim.Height)
		}
	}
}

// claimedBefore tells whether a key's node was at the tip, or sent a heartbeat that says so, between
// a plan's approval and its L.
func (a *auditor) claimedBefore(leg *history.Leg) func(verify.Address) bool {
	claimed := a.Claimed(leg)
	return func(address verify.Address) bool {
		return claimed[address] || slices.ContainsFunc(a.Main.NodesOf(address), func(node string) bool {
			return a.firstAtTip(node, leg.Approved).Before(leg.Handoff.Seen)
		})
	}
}

func (a *auditor) nothingSavedInAStall() {
	for _, e := range a.Saved {
		// A client may see a block just before the observer does, but not a stall's length before.
		if e.Chain == a.Main.ID && a.Main.SeenAt(e.Saved.Height).Sub(e.At) > quiet {
			a.failf("transaction %X was reported saved at height %d while the chain stood at %d", e.Saved.Tx[:6], e.Saved.Height, a.Main.TipAt(e.At))
		}
	}
}

func (a *auditor) stallsEnd() {
	for _, block := range a.Main.Blocks {
		stall := history.Span{From: block.Seen, To: history.Earliest(a.Main.SeenAt(block.Height+1), history.Latest(a.End(), block.Seen))}
		if idle := a.longestWithQuorum(stall); idle > history.Bound {
			a.failf("the chain stood at height %d for %.0f s while it had a quorum", block.Height, idle.Seconds())
		}
	}
}

func (a *auditor) longestWithQuorum(stall history.Span) (longest time.Duration) {
	for _, outage := range a.Outages {
		if outage.Overlap(stall) > 0 {
			longest = max(longest, outage.From.Sub(stall.From))
			stall.From = history.Earliest(outage.To, stall.To)
		}
	}
	return max(longest, stall.Length())
}
