package audit

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// codeIsFinal goes by the code that came back, whatever the wallet made of it.
func (a *auditor) codeIsFinal() {
	for _, payment := range a.AllPayments() {
		for _, hash := range payment.Hashes {
			sent, heights := a.Sendings(hash), a.effects([]record.Hash{hash})
			switch {
			case payment.Fixed && sent.Count > 1:
				a.failf("a fixed wallet sent %s %d times, so its replies show nothing", payment, sent.Count)
			case len(heights) == 0:
			case payment.Fixed && sent.Count == 0 && !a.aMachineWasLost():
				a.missingf("the reply to %s", payment)
			case sent.Count == 1 && sent.Code != 0 && !a.mayHaveLied(sent.Node) && !a.mayBeStock(sent.Node):
				a.failf("%s was sent once and refused with code %d, yet took effect at height %d", payment, sent.Code, heights[0])
			case payment.Fixed && sent.NoRoom && !a.mayHaveLied(sent.Node):
				a.failf("%s was sent once and refused for want of room, yet took effect at height %d", payment, heights[0])
			}
		}
	}
}

func (a *auditor) aMachineWasLost() bool {
	return slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return fault.At == history.Unplanned })
}

// yesIsKept rests on fixed wallets: an ordinary one sends again what is slow to come, and so hides a loss.
func (a *auditor) yesIsKept() {
	if !a.Manifest.Receipts && slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool { return node.Chain == a.Main.ID && !node.Fast }) {
		return
	}
	for _, payment := range a.AllPayments() {
		if payment.Chain != a.Main || a.Executed(payment) {
			continue
		}
		switch yes := a.Yes(payment); {
		case yes == nil || !yes.At.Before(a.End()) || a.mayHaveLied(yes.Node) || a.mayBeStock(yes.Node):
		case a.HeldByStall(a.Main, yes.At) && a.excusedByHalt():
		case a.disksWereLost(yes.At):
			a.caveatf("A third of a set's power lost its disks, and accepted payments with them.")
		default:
			a.failf("%s was accepted by %s at height %d, and never saved", payment, nodeName(yes.Node), a.Main.TipAt(yes.At))
		}
	}
}

// yesFollowsTheCommit goes by the times that validators signed, since an observer may see a block late.
func (a *auditor) yesFollowsTheCommit() {
	if !a.Manifest.YesWaits || a.uses("skew") {
		return
	}
	slack := 20*time.Millisecond + a.ClockSlack()
	for _, payment := range a.AllPayments() {
		for _, hash := range payment.Hashes {
			yes, blocks := a.Sendings(hash).Yes, a.Inclusions(hash)
			if payment.Chain != a.Main || yes == nil || len(blocks) == 0 {
				continue
			}
			early := a.committedNoSoonerThan(blocks[0].Height).Sub(yes.At)
			if early > slack && !a.mayHaveLied(yes.Node) && !a.mayBeStock(yes.Node) && !a.disksWereLost(yes.At) {
				a.failf("%s got code 0 from %s at least %d ms before its block, %d, was committed", payment, nodeName(yes.Node), early.Milliseconds(), blocks[0].Height)
			}
		}
	}
}

// committedNoSoonerThan rests on a block's time being the median of a quorum's precommits for its parent. Over half of
// those are in any other quorum of that round. After a first round, some node may have had the commit of an earlier one.
func (a *auditor) committedNoSoonerThan(height int64) time.Time {
	if next := a.Main.Block(height + 1); next != nil && next.Body != nil && next.Body.LastCommit != nil && next.Body.LastCommit.Round == 0 {
		return next.Time
	}
	return a.Main.Block(height).Time
}

func (a *auditor) uses(verbs ...string) bool {
	return slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return slices.Contains(verbs, fault.Do) })
}

// mayBeStock is true of the gateway if any node of the chain is.
func (a *auditor) mayBeStock(giver string) bool {
	return slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool {
		return node.Chain == a.Main.ID && node.Stock && (node.Name == giver || giver == "")
	})
}

// disksWereLost reports whether a third of some set's power lost its disks between a yes and when it should have been saved.
func (a *auditor) disksWereLost(yes time.Time) bool {
	var nodes []string
	until := yes
	for _, fault := range a.Faults {
		// A fault is recorded as it begins, a moment before its nodes are dead.
		if began := fault.Span().From; fault.LosesDisks() && began.After(yes.Add(-time.Second)) && a.Counted(history.Span{From: yes, To: began}) <= history.Bound {
			nodes, until = append(nodes, fault.Nodes...), history.Latest(until, began)
		}
	}
	lost := func(address verify.Address) bool {
		return slices.ContainsFunc(a.Main.NodesOf(address), func(node string) bool { return slices.Contains(nodes, node) })
	}
	// The set that decides a height is known, and counted on, two blocks ahead.
	for height := a.Main.TipAt(yes); len(nodes) > 0 && height <= a.Main.TipAt(until)+2; height++ {
		if set := a.Main.SetAt(height); set != nil && 3*set.PowerOf(lost) >= set.Total {
			return true
		}
	}
	return false
}

// fixedPaymentsHaveSettled holds the drain open for what 6.6 awaits, and until the last that were sent have had their chance.
func (a *auditor) fixedPaymentsHaveSettled() {
	a.yesIsKept()
	for _, payment := range a.Fixed {
		sent := history.Latest(payment.Due, a.Sendings(payment.Hashes[0]).Last)
		if !a.Executed(payment) && len(payment.GivenUpOn) == 0 && !a.Halted(payment.Chain) && a.End().Sub(sent) < quiet+2*a.Manifest.BlockTime {
			a.failf("%s may yet be saved", payment)
		}
	}
}
