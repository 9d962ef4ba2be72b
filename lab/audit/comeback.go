package audit

import (
	"fmt"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// slowestFetch is the pace, in bytes a second, of a node that takes the target's 15 minutes for its 30 GB.
const slowestFetch = 30e9 / (15 * 60)

// validatorsComeBack asks for what 4.7 rests on: a quorum cannot return unless its members do.
func (a *auditor) validatorsComeBack() { a.validatorsAreBack(a.End()) }

// validatorsWillComeBack has the drain wait for those whose time would be up before the drain's is.
func (a *auditor) validatorsWillComeBack() { a.validatorsAreBack(a.End().Add(a.Drain())) }

// validatorsAreBack fails for each member of the last set that is not at the tip, and was due there by then.
func (a *auditor) validatorsAreBack(by time.Time) {
	seated := a.Main.SetAt(a.Main.Tip())
	if seated == nil || a.Stalled() || !a.HasQuorum(a.Main, a.End()) || a.networkIsSlowed() {
		return
	}
	for _, c := range a.Comebacks() {
		holdsKey := func(address verify.Address) bool { return slices.Contains(a.Main.NodesOf(address), c.Node) }
		if !c.Stayed && seated.PowerOf(holdsKey) > 0 && c.Released.Add(a.timeToCatchUp()).Before(by) {
			a.failf("%s was not at the tip at the end, %.0f s after its last fault was undone", c.Node, a.End().Sub(c.Released).Seconds())
		}
	}
}

// timeToCatchUp allows for fetching the state: even a node that kept its disk may have been left that far behind.
func (a *auditor) timeToCatchUp() time.Duration {
	return history.Bound + time.Duration(float64(a.Manifest.StateBytes)/slowestFetch*float64(time.Second))
}

// nobodyIsLeftBehind is the live half of 6.1.
func (a *auditor) nobodyIsLeftBehind() { a.nodesAreAtTheTip(history.Lately, a.End()) }

// nodesWillCatchUp holds the drain open for a node that has only just fallen behind, so that it cannot pass for lack of time.
func (a *auditor) nodesWillCatchUp() { a.nodesAreAtTheTip(quiet, a.End().Add(a.Drain())) }

// nodesAreAtTheTip fails for each running, honest node of the chain that has not been at the tip lately, and was due there by then.
func (a *auditor) nodesAreAtTheTip(lately time.Duration, by time.Time) {
	end := a.End()
	if a.Halted(a.Main) {
		return
	}
	for _, node := range a.Manifest.Nodes {
		name := node.Name
		if node.Chain != a.Main.ID || !a.Honest(name) || !a.AtWork(name, end) || a.Slowed(name, end) {
			continue
		}
		if a.FreeSince(name).Add(a.timeToCatchUp()).Before(by) && a.LastAtTip(name).Before(end.Add(-lately)) {
			a.failf("%s was left behind: %s, and the chain at %d", name, a.lastWord(name), a.Main.TipAt(end))
		}
	}
}

func (a *auditor) lastWord(node string) string {
	if e := a.StatusAt(node, a.End()); e != nil {
		return fmt.Sprintf("it ended at height %d", e.Status.Height)
	}
	return "it ended silent"
}

func (a *auditor) networkIsSlowed() bool {
	return slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool {
		return (fault.Do == "slow" || fault.Do == "throttle") && fault.Span().Holds(a.End())
	})
}
