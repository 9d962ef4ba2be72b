package audit

import (
	"cmp"
	"slices"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// handoffIsFresh leaves a set that is not the source's at all to 1.5.
func (a *auditor) handoffIsFresh() {
	for _, leg := range a.Handoffs() {
		named := leg.Find(leg.Handoff.NextSet, 0, leg.Handoff.Height)
		if named < 0 {
			continue
		}
		if approval := a.Main.Block(leg.RenewedHeight); leg.BasedOn != nil && approval != nil && !leg.BasedOn.Time.After(approval.Time) {
			a.failf("L = %d hands over by the hub's header %d, which is older than the plan's approval at height %d", leg.Handoff.Height, leg.BasedOn.Height, approval.Height)
		}
		decided := leg.NewestBy(a.sourceAtApproval(leg))
		if leg.Find(leg.Handoff.NextSet, decided, leg.Handoff.Height) < 0 {
			a.failf("L = %d hands over to the %s's set number %d, though it had decided on number %d when the plan was approved, at height %d",
				leg.Handoff.Height, leg.Source, named, decided, leg.RenewedHeight)
		}
	}
}

// sourceAtApproval is how far a leg's source had come, on its own chain, when the plan was last
// approved. It fails the check unless the record shows all that the source had decided by then.
func (a *auditor) sourceAtApproval(leg *history.Leg) int64 {
	switch leg.Source {
	case record.SourceHub:
		// A block is dated by the commit of its parent, and the state after the hub's last block has no signed root.
		height := min(a.Hub.TipAt(a.Main.SeenAt(leg.RenewedHeight-1)), a.Hub.Tip()-1)
		if leg.RenewedHeight == 0 || !a.queueIsKnown(leg, height) {
			a.missingf("a proof of the updates that the hub had queued at its height %d, when the plan was approved", height)
		}
		return height
	case record.SourceStaking:
		if a.Bonded(leg.RenewedHeight) == nil && leg.RenewedHeight > leg.ApprovedHeight && a.HasQuorum(a.Main, leg.Renewed) {
			a.missingf("staking's set at height %d, when the plan was approved again", leg.RenewedHeight)
		}
	}
	return leg.RenewedHeight
}

// queueIsKnown allows for a consumer created a moment before the approval, and for faults that left nobody to ask.
func (a *auditor) queueIsKnown(leg *history.Leg, height int64) bool {
	proven := a.Hub.Proven(history.QueueKey(leg.ConsumerID))
	return !a.canBeAsked(a.Hub) || len(proven) > 0 && proven[0].Response.Height > height && len(proven[0].Response.Value) == 0 ||
		slices.ContainsFunc(proven, func(answer *history.Answer) bool { return answer.Response.Height == height })
}

// shedStayOut does not take the chain's word for who was shed: it is whoever left the set during a
// plan, unless the record shows that the source in power had dropped it.
func (a *auditor) shedStayOut() {
	shed := map[verify.Address]int64{} // by the block that decided it, which is the one before the change
	for _, block := range a.Main.Blocks {
		if slices.ContainsFunc(a.Legs, func(leg *history.Leg) bool { return leg.Handoff == block }) {
			clear(shed) // by 1.5, a handoff seats all of its source's set
			continue
		}
		if block.NextSet == nil || block.NextSet == block.Set {
			continue
		}
		for _, member := range block.NextSet.Members {
			address := verify.AddressOf(member.PubKey)
			since, wasShed := shed[address]
			if (member.Power < block.Set.Power[address] || wasShed && block.Set.Has(address)) && a.keepsPartOfItsSeat(block, address) {
				shed[address] = cmp.Or(since, block.Height-1)
				continue
			}
			if wasShed && member.Power > block.Set.Power[address] && !a.heard(address, since, block.Height) {
				a.failf("%v, shed at height %d, was seated again at height %d with no heartbeat in between", a.Main.NodesOf(address), since+2, block.Height+1)
			}
			delete(shed, address)
		}
		for address := range block.Set.Power {
			if !block.NextSet.Has(address) && a.mayShed(block) && !a.droppedBySource(block, address) {
				shed[address] = block.Height - 1
			}
		}
	}
}

// onlyNoticesShed holds a plan with no shed_after to that: whoever leaves the set has given notice, or its source has dropped it.
func (a *auditor) onlyNoticesShed() {
	if a.shedsAfter() > 0 {
		return
	}
	for _, block := range a.Main.Changes() {
		if !a.mayShed(block) || slices.ContainsFunc(a.Legs, func(leg *history.Leg) bool { return leg.Handoff == block }) {
			continue
		}
		offers := a.offersBy(block)
		for _, member := range block.Set.Members {
			address := verify.AddressOf(member.PubKey)
			stillOffered := len(offers) > 0 && !slices.ContainsFunc(offers, func(offer *verify.Set) bool { return !offer.Has(address) })
			if !block.NextSet.Has(address) && stillOffered && !a.noticeStands(address, block.Height) {
				a.failf("%v was shed at height %d with no notice, under a plan with no shed_after", a.Main.NodesOf(address), block.Height+1)
			}
		}
	}
}

// heard reports whether a block between two heights has a validator's heartbeat.
func (a *auditor) heard(address verify.Address, after, before int64) bool {
	for block, message := range a.Main.Messages() {
		beat, ok := message.Body.(*history.Heartbeat)
		if ok && beat.Validator == address && !beat.Leaving && after < block.Height && block.Height < before {
			return true
		}
	}
	return false
}

// keepsPartOfItsSeat reports whether a block's next set gives one who has given notice a power that its source has not.
// That part may grow only to keep the seats at what the cap leaves.
func (a *auditor) keepsPartOfItsSeat(block *history.Block, address verify.Address) bool {
	offers := a.offersBy(block)
	atTheCap := func(offer *verify.Set) bool { return block.Offered().Total <= offer.Total-offer.Total/3 }
	if block.Offered().Power[address] > block.Set.Power[address] && !slices.ContainsFunc(offers, atTheCap) {
		return false
	}
	return a.mayShed(block) && len(offers) > 0 &&
		!slices.ContainsFunc(offers, func(offer *verify.Set) bool { return offer.Power[address] == block.Offered().Power[address] }) &&
		block.Offered().Power[address] < offers[len(offers)-1].Power[address] && a.noticeStands(address, block.Height)
}

// noticeStands reports whether a validator's last word below a height was a notice.
func (a *auditor) noticeStands(address verify.Address, height int64) (stands bool) {
	for block, message := range a.Main.Messages() {
		if beat, ok := message.Body.(*history.Heartbeat); ok && beat.Validator == address && block.Height < height {
			stands = beat.Leaving
		}
	}
	return stands
}

// mayShed is true during a plan, after its cancellation, and of L+1, which names the set without those who are passed over.
func (a *auditor) mayShed(block *history.Block) bool {
	return slices.ContainsFunc(a.Legs, func(leg *history.Leg) bool {
		return leg.ApprovedHeight < block.Height && (leg.Handoff == nil || block.Height <= leg.Handoff.Height+1)
	})
}

// stakingOrLeg is the leg whose source is in power at a block, or nil if that is staking.
func (a *auditor) stakingOrLeg(block *history.Block) (inPower *history.Leg) {
	for _, leg := range a.Handoffs() {
		if leg.Handoff.Height < block.Height {
			inPower = leg
		}
	}
	if inPower != nil && inPower.Source == record.SourceStaking {
		return nil
	}
	return inPower
}

// offersBy lists the sets of the source in power from which a block's next set may come, oldest first.
func (a *auditor) offersBy(block *history.Block) (offers []*verify.Set) {
	inPower := a.stakingOrLeg(block)
	if inPower == nil {
		if bonded := a.Bonded(block.Height - 1); bonded != nil {
			offers = append(offers, bonded)
		}
		return offers
	}
	for _, version := range inPower.Versions {
		if version.Arrived <= block.Height {
			offers = append(offers, version.Set)
		}
	}
	return offers
}

// droppedBySource reports whether a block's next set lacks a validator because the source in power no longer offered it.
func (a *auditor) droppedBySource(block *history.Block, address verify.Address) bool {
	return slices.ContainsFunc(a.offersBy(block), func(offer *verify.Set) bool {
		return !offer.Has(address) && (a.stakingOrLeg(block) == nil || block.NextSet.Within(offer))
	})
}
