package audit

import (
	"slices"
	"time"

	"changeover/audit/history"
	"changeover/audit/verify"
)

// slowestFetch is the pace, in bytes a second, of a node that takes the target's 15 minutes for its 30 GB.
const slowestFetch = 30e9 / (15 * 60)

// validatorsComeBack asks for what 4.7 rests on: a quorum cannot return unless its members do.
func (a *auditor) validatorsComeBack() { a.validatorsAreBack(a.End()) }

// validatorsWillComeBack has the drain wait for those whose time would be up before the drain's is.
func (a *auditor) validatorsWillComeBack() { a.validatorsAreBack(a.End().Add(history.Drain)) }

// validatorsAreBack fails for each member of the last set that is not at the tip, and was due there by then.
func (a *auditor) validatorsAreBack(by time.Time) {
	seated := a.Main.SetAt(a.Main.Tip())
	if seated == nil || a.Stalled() || !a.HasQuorum(a.Main, a.End()) || a.networkIsSlowed() {
		return
	}
	// Even one that kept its disk may have been left so far behind that it must fetch the state again.
	allowed := history.Bound + time.Duration(float64(a.Manifest.StateBytes)/slowestFetch*float64(time.Second))
	for _, c := range a.Comebacks() {
		holdsKey := func(address verify.Address) bool { return slices.Contains(a.Main.NodesOf(address), c.Node) }
		if !c.Stayed && seated.PowerOf(holdsKey) > 0 && c.Released.Add(allowed).Before(by) {
			a.failf("%s was not at the tip at the end, %.0f s after its last fault was undone", c.Node, a.End().Sub(c.Released).Seconds())
		}
	}
}

func (a *auditor) networkIsSlowed() bool {
	return slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool {
		return (fault.Do == "slow" || fault.Do == "throttle") && fault.Span().Holds(a.End())
	})
}
