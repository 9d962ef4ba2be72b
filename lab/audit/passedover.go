package audit

import (
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// shedAfter is the shed_after of a rehearsal's plans.
const shedAfter = 10 * time.Second

// passedOver lists the members of a leg's set that had a seat in L+1 alone. It lists none unless
// they hold a third of the power at most, and the chain had not heard from any of them for long enough since the plan's approval.
func (a *auditor) passedOver(leg *history.Leg) map[verify.Address]bool {
	first := a.Main.Block(leg.Handoff.Height + 1)
	if first == nil || first.NextSet == nil || !first.NextSet.Within(first.Set) || 3*(first.Set.Total-first.NextSet.Total) > first.Set.Total {
		return nil
	}
	if approval := a.Main.Block(max(leg.ApprovedHeight, a.Main.First)); approval == nil || leg.Handoff.Time.Sub(approval.Time) < shedAfter {
		return nil
	}
	passed := map[verify.Address]bool{}
	for address := range first.Set.Power {
		if !first.NextSet.Has(address) {
			passed[address] = true
		}
	}
	for block, message := range a.Main.Messages() {
		beat, ok := message.Body.(*history.Heartbeat)
		if ok && !beat.Leaving && passed[beat.Validator] && block.Height < leg.Handoff.Height && leg.Handoff.Time.Sub(block.Time) < shedAfter {
			return nil
		}
	}
	return passed
}

// findPassedOver finds a version, from start on, that is a set but for validators who were passed over. 6.3 judges their return.
func (a *auditor) findPassedOver(leg *history.Leg, set *verify.Set, start int, height int64) int {
	passed := a.passedOver(leg)
	for i := start; i < len(leg.Versions) && len(passed) > 0; i++ {
		whole := leg.Versions[i]
		accounted := func(address verify.Address) bool { return set.Has(address) || passed[address] }
		if whole.Arrived <= height && set.Within(whole.Set) && whole.Set.PowerOf(accounted) == whole.Set.Total {
			return i
		}
	}
	return -1
}
