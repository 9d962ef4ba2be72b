package audit

import (
	"maps"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

func (a *auditor) seatsAreDue() {
	for _, leg := range a.Legs {
		for _, err := range leg.Misseated {
			a.failf("%v", err)
		}
	}
}

// seatsKeepUp asks that the seats come to be just what the hub's record gave at the end of load, or since, to all who are running.
func (a *auditor) seatsKeepUp(leg *history.Leg) {
	hub, terms := a.links[0], leg.Follow
	if a.After(leg) != nil || !a.live(hub) {
		return
	}
	deadline := hub.DrainStart().Add(a.Drain())
	seen := map[*verify.Set]bool{}
	for _, block := range a.Main.Between(max(a.tipAtEndOfLoad(a.Main)-1, leg.Handoff.Height), a.Main.TipAt(deadline)) {
		seen[block.Set] = true
	}
	for _, header := range a.Hub.Between(a.tipAtEndOfLoad(a.Hub)-1, a.Hub.TipAt(a.End())) {
		mandate := a.MandateAt(terms, header)
		for set := range seen {
			due := maps.Clone(mandate.Power)
			maps.DeleteFunc(due, func(address verify.Address, _ int64) bool { return !set.Has(address) && !a.runsUnhindered(address) })
			if len(due) < terms.MinValidators && header.Height == a.Hub.TipAt(a.End()) && header.NextSet != nil {
				a.caveatf("Too few of the hub's validators were opted in and running at the end, so its set was rightly not followed.")
				return
			}
			if len(due) > 0 && verify.Capped(due, terms.PowerCap).Gain(set.SharesOf(set.Total)) < history.Rounding {
				return
			}
		}
	}
	changes := a.Main.Changes()
	stepping := len(changes) > 0 && a.End().Sub(changes[len(changes)-1].Seen) < terms.Step+quiet
	switch {
	case 2*terms.Delay+terms.Step > a.Drain(): // one set may have to wait for another
		a.caveatf("The plan's delay and step are too long for the drain to show that the seats keep up.")
	case stepping && !a.End().Before(deadline):
		a.caveatf("The seats were still moving towards the hub's set when the drain ended.")
	default:
		a.failf("by the end of the drain the seats were not those that the hub's validators were due at the end of load")
	}
}

// runsUnhindered reports whether a key's node ended at the tip, under no fault that could rightly cost it its seat.
func (a *auditor) runsUnhindered(address verify.Address) bool {
	return slices.ContainsFunc(a.Main.NodesOf(address), func(node string) bool {
		return a.AtTip(node, a.End()) && !slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return fault.Span().Holds(a.End()) && a.Holds(fault, node) })
	})
}

// forkedOnPurpose reports whether a fault had a chain's validators sign a second header, which only the hub's can be told to.
func (a *auditor) forkedOnPurpose(chain *history.Chain) bool {
	return chain == a.Hub && slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return fault.Do == "fork" && !fault.Began.IsZero() })
}

func (a *auditor) forkIsReported() {
	i := slices.IndexFunc(a.Legs, func(leg *history.Leg) bool { return leg.Follow != nil })
	if i < 0 || !a.forkedOnPurpose(a.Hub) {
		return
	}
	forged, reported := a.HubForgery()
	if forged == nil {
		a.missingf("the header that the hub's validators forged")
		return
	}
	counts := a.AfterDelay(a.Legs[i].Follow, forged.Block, forged.Time)
	delay, watched := history.Span{From: forged.Block.Seen, To: history.Earliest(a.Main.SeenAt(counts), a.End())}, time.Duration(0)
	for _, working := range a.links[0].Working {
		watched = max(watched, working.Overlap(delay))
	}
	switch {
	case reported != nil && reported.Height <= counts:
	case 2*watched < delay.Length():
		a.caveatf("Faults left no courier to report the hub's fork, for much of the delay.")
	default:
		a.failf("block %d took a forged header of the hub, and no courier had reported it by height %d", forged.Block.Height, min(counts, a.Main.Tip()))
	}
}
