package audit

import (
	"bytes"
	"slices"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func implied() Group {
	return Group{"The new set is the source's, and stands alone", []Check{
		{ID: "5.1", Title: "Honest nodes speak only from verified state", run: (*auditor).speakFromVerifiedState},
		{ID: "5.2", Title: "The source's updates take effect in order, once", run: (*auditor).updatesKeepOrder},
		{ID: "5.3", Title: "The set keeps up with its source", run: (*auditor).setIsFresh},
		{ID: "5.4", Title: "Nothing depends on an old node after L+1", run: (*auditor).newSetStandsAlone},
		{ID: "5.5", Title: "A provider that is left is paid, and its channel closed", run: func(a *auditor) { a.hubsAreLeft(); a.hubsArePaid() }},
		{ID: "5.6", Title: "Each voting power is what the followed chain's own record gives", run: (*auditor).seatsAreDue},
		{ID: "5.7", Title: "A fork of the followed chain is reported within the delay", run: (*auditor).forkIsReported},
	}}
}

func (a *auditor) isFalseRoot(height int64, appHash []byte) bool {
	root := a.Main.RootAfter(height)
	return height > 0 && root != nil && !bytes.Equal(root, appHash)
}

func (a *auditor) speakFromVerifiedState() {
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.Honest(node.Name) {
			a.statusesAreTrue(node)
		}
	}
	for block, message := range a.Main.Messages() {
		beat, ok := message.Body.(*history.Heartbeat)
		if ok && a.Main.HonestKey(beat.Validator) && a.isFalseRoot(beat.Height, beat.AppHash) {
			a.failf("block %d has a heartbeat from %v for a state that is not the chain's", block.Height, a.Main.NodesOf(beat.Validator))
		}
	}
	for _, chain := range a.Chains {
		for _, answer := range chain.Answers {
			if node, honest := a.honestServer(answer.Source); honest && answer.Err != nil {
				a.failf("%s answered for %X at height %d from state that is not the chain's: %v", node, answer.Data, answer.Response.Height, answer.Err)
			}
		}
	}
}

func (a *auditor) statusesAreTrue(node record.Node) {
	statuses := a.Statuses[node.Name]
	if leg := a.LastSwitch(); len(statuses) == 0 && leg != nil && leg.NewSet().Has(verify.AddressOf(node.PubKey)) && a.AtWork(node.Name, a.End()) {
		a.missingf("any status of %s", node.Name)
	}
	for _, e := range statuses {
		empty := e.Status.Height == 0 && a.Main.TipAt(e.At) > a.Main.First+1 // before that, genesis is the tip
		if e.Status.Stage == record.StageReady && (empty || a.isFalseRoot(e.Status.Height, e.Status.AppHash)) {
			a.failf("%s called itself ready with a state at height %d that is not the chain's", node.Name, e.Status.Height)
			return
		}
	}
}

func (a *auditor) updatesKeepOrder() {
	for i, leg := range a.Handoffs() {
		at := max(0, leg.Find(leg.Handoff.NextSet, 0, leg.Handoff.Height)) // 1.5 judges the first
		for _, block := range a.Main.Changes() {
			if block.Height <= leg.Handoff.Height || block.Height >= leg.Until {
				continue
			}
			next := leg.Find(block.Offered(), at, block.Height)
			if next < 0 {
				next = a.findPassedOver(leg, block.Offered(), at, block.Height)
			}
			if next < 0 && i+1 < len(a.Legs) && block.Height >= a.Legs[i+1].ApprovedHeight {
				next = a.findShed(leg, block, at)
			}
			switch earlier := leg.Find(block.NextSet, 0, block.Height); {
			case next >= 0:
				at = next
			case earlier >= 0:
				a.failf("height %d goes back to the %s's set number %d, from number %d", block.Height+1, leg.Source, earlier, at)
			default:
				a.failf("height %d has a set that the %s had not committed", block.Height+1, leg.Source)
			}
		}
	}
}

// findShed finds a version that is the block's next set but for validators shed under a later plan. To
// shed anyone, all who are out may hold a third of the power at its approval. The source may then give
// them more, and by 6.3 they stay out all the same.
func (a *auditor) findShed(leg *history.Leg, block *history.Block, start int) int {
	atApproval, passed := a.setAtLaterPlan(leg), a.passedOver(leg)
	for i := start; i < len(leg.Versions) && atApproval != nil; i++ {
		whole := leg.Versions[i]
		if whole.Arrived <= block.Height && a.shedInPart(leg, block, whole.Set, passed) {
			return i
		}
		if whole.Arrived > block.Height || !block.Offered().Within(whole.Set) {
			continue
		}
		shedBefore := func(address verify.Address) bool {
			return block.NextSet.Has(address) || a.wasShedBefore(leg, block, address) || passed[address] && !block.Set.Has(address)
		}
		if 3*(whole.Set.Total-block.Offered().Total) <= atApproval.Total || whole.Set.PowerOf(shedBefore) == whole.Set.Total {
			return i
		}
	}
	return -1
}

// shedInPart reports whether a block's next set lacks a third of a whole, all of it from validators that have given notice or were out already.
// That third may be rounded up only if those who stay would otherwise have no quorum.
func (a *auditor) shedInPart(leg *history.Leg, block *history.Block, whole *verify.Set, passed map[verify.Address]bool) bool {
	seats := block.Offered()
	least := whole.Total - whole.Total/3
	roundedUp := seats.Total == 2*whole.Total/3 && 3*a.stayingPower(block, seats) <= 2*least
	return (seats.Total == least || roundedUp) &&
		seats.PowerOf(func(address verify.Address) bool { return seats.Power[address] <= whole.Power[address] }) == seats.Total &&
		whole.PowerOf(func(address verify.Address) bool {
			return seats.Power[address] == whole.Power[address] || a.noticeStands(address, block.Height) ||
				!seats.Has(address) && (passed[address] || a.wasShedBefore(leg, block, address))
		}) == whole.Total
}

// stayingPower is that of the seats which had given no notice, and had not missed the last commit, when a block's next set was decided.
func (a *auditor) stayingPower(block *history.Block, seats *verify.Set) int64 {
	decided := a.Main.Block(block.Height - 1)
	return seats.PowerOf(func(address verify.Address) bool {
		silent := decided != nil && decided.Body != nil && !slices.ContainsFunc(decided.Body.Signers, func(s history.Signer) bool { return s.Address == address })
		return !silent && !a.noticeStands(address, block.Height)
	})
}

// wasShedBefore reports whether a validator is out of a block's set, having been shed under the plan after a leg.
func (a *auditor) wasShedBefore(leg *history.Leg, block *history.Block, address verify.Address) bool {
	for height := block.Height - 1; height > a.After(leg).ApprovedHeight && !block.Set.Has(address); height-- {
		if earlier := a.Main.Block(height); earlier.Set.Has(address) {
			return !a.droppedBySource(earlier, address)
		}
	}
	return false
}

func (a *auditor) setIsFresh() {
	leg := a.LastSwitch()
	if leg != nil && leg.Follow != nil {
		a.seatsKeepUp(leg)
	}
	if leg == nil || leg.Source != record.SourceHub {
		return
	}
	hub := a.links[0]
	if leg.Until <= a.Main.Tip() || !a.live(hub) || len(leg.Versions) == 0 {
		return
	}
	// Without the channel, the hub's set could move on unseen.
	if leg.Channel == nil || leg.Channel.Closed != nil {
		a.failf("the hub has no open channel on which to send its sets")
	}
	epoch := a.EpochCovering(a.tipAtEndOfLoad(a.Hub))
	if a.Hub.Tip() < epoch {
		a.missingf("the hub's block %d, which ends the epoch in which its validators last changed under load", epoch)
	}
	wanted := leg.NewestBy(epoch)
	// A set that faults have left without a quorum is rightly held back.
	if !a.SetAtWork(a.Main, leg.Versions[wanted].Set, a.End()) {
		a.caveatf("Faults left the hub's newest set without a quorum.")
		return
	}
	last := a.Main.Block(a.Main.TipAt(hub.DrainStart().Add(a.Drain())))
	if last == nil || last.Height <= leg.Handoff.Height || leg.Find(last.Set, wanted, last.Height) < 0 && a.findShed(leg, last, wanted) < 0 &&
		a.findPassedOver(leg, last.Set, wanted, last.Height) < 0 {
		a.failf("by the end of the drain the chain had not reached the hub's set number %d, its newest at the end of load", wanted)
	}
}

// setAtLaterPlan returns the chain's set when the plan after a leg was approved, or nil if none was.
// If it was approved again, that is the one with more power.
func (a *auditor) setAtLaterPlan(leg *history.Leg) *verify.Set {
	next := a.After(leg)
	if next == nil {
		return nil
	}
	first, last := a.Main.SetAt(next.ApprovedHeight), a.Main.SetAt(next.RenewedHeight)
	if first != nil && last != nil && last.Total > first.Total {
		return last
	}
	return first
}

// newSetStandsAlone asks for the evidence of 2.7, and a node at the tip, from the new set itself.
// The other checks already make no allowance for old nodes that have left.
func (a *auditor) newSetStandsAlone() {
	leg := a.LastSwitch()
	if leg == nil || a.excusedByStall() {
		return
	}
	seated := a.Main.SetAt(a.Main.Tip())
	if !slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool {
		stays := seated.Has(verify.AddressOf(node.PubKey)) || node.KeepsAll && a.allAreStock()
		return node.Chain == a.Main.ID && stays && a.AtTip(node.Name, a.End()) && a.servesTheCrossing(node)
	}) {
		a.failf("no node of the new set was at the tip after the drain and served the way across each L")
	}
}
