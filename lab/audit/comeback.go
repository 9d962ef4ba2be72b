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
func (a *auditor) validatorsComeBack() {
	a.validatorsAreBack(a.End())
	a.validatorsVote(history.Lately, a.End())
}

// validatorsWillComeBack has the drain wait for those whose time would be up before the drain's is.
func (a *auditor) validatorsWillComeBack() {
	a.validatorsAreBack(a.End().Add(a.Drain()))
	a.validatorsVote(quiet, a.End().Add(a.Drain()))
}

// validatorsAreBack fails for each member of the last set that is not at the tip, and was due there by then.
func (a *auditor) validatorsAreBack(by time.Time) {
	seated := a.Main.SetAt(a.Main.Tip())
	if seated == nil || a.excusedByHalt() {
		return
	}
	for _, c := range a.Comebacks() {
		holdsKey := func(address verify.Address) bool { return slices.Contains(a.Main.NodesOf(address), c.Node) }
		if !c.Stayed && seated.PowerOf(holdsKey) > 0 && a.isOverdue(c.Node, c.Released, by) {
			a.failf("%s was not at the tip at the end, %.0f s after its last fault was undone", c.Node, a.End().Sub(c.Released).Seconds())
		}
	}
}

// isOverdue is for a node that is not at the tip, and has been free to get there since some time. One that faults still slow down need only be on its way.
func (a *auditor) isOverdue(node string, since, by time.Time) bool {
	allowance, slowed := a.Slowed(node, a.End())
	switch allowed := a.timeToCatchUp() + allowance; {
	case !since.Add(allowed).Before(by):
		a.caveatf("A node ended behind the tip, and still had time to reach it.")
	case slowed && a.LastGain(node).After(a.End().Add(-history.Bound-allowance)):
		a.caveatf("A node that faults still slowed ended behind the tip, and was asked only to be moving.")
	default:
		return true
	}
	return false
}

// validatorsVote fails for each seated validator that is at the tip and has not voted lately, though it was due to by then.
func (a *auditor) validatorsVote(lately time.Duration, by time.Time) {
	const fewest = 5 // blocks, however long they take
	end, tip := a.End(), a.Main.TipAt(a.End())
	seated := a.Main.SetAt(tip)
	if seated == nil || a.excusedByHalt() {
		return
	}
	lastVote := a.lastVotes(min(a.Main.TipAt(end.Add(-lately)), tip-fewest))
	for _, node := range a.Manifest.Nodes {
		key, free := verify.AddressOf(node.PubKey), a.FreeSince(node.Name)
		if node.Chain != a.Main.ID || !seated.Has(key) || !a.AtTip(node.Name, end) || lastVote[key] > a.Main.TipAt(free) {
			continue
		}
		_, slowed := a.Slowed(node.Name, end)
		if due := history.Latest(free.Add(a.timeToCatchUp()), a.seatedSince(key, tip).Add(history.Lately)); !due.Before(by) || slowed || a.LostItsMachine(node.Name) {
			a.caveatf("A validator had not voted lately, and faults or lack of time may be why.")
		} else {
			a.failf("%s is seated and at the tip, and has signed no vote lately", node.Name)
		}
	}
}

// lastVotes has the last height at which each key signed anything, if that is above the one given.
func (a *auditor) lastVotes(above int64) map[verify.Address]int64 {
	last := map[verify.Address]int64{}
	for height, said := range a.Main.Heights {
		if height > above {
			for ballot := range ballots(said) {
				last[ballot.signer] = max(last[ballot.signer], height)
			}
		}
	}
	return last
}

func (a *auditor) seatedSince(key verify.Address, height int64) time.Time {
	for height > a.Main.First && a.Main.SetAt(height-1).Has(key) {
		height--
	}
	return a.Main.SeenAt(height)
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
	if a.excusedByHalt() {
		return
	}
	for _, node := range a.Manifest.Nodes {
		name := node.Name
		if node.Chain != a.Main.ID || !a.Honest(name) || !a.AtWork(name, end) {
			continue
		}
		if free := a.FreeSince(name); free.Before(history.Never) && a.LastAtTip(name).Before(end.Add(-lately)) && a.isOverdue(name, free, by) {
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
