package audit

import (
	"maps"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// overlapsKeepTheirBounds judges the seats that package history has taken out of the sets. That they
// decide nothing was its condition for doing so, and that none proposes is checked with each block.
func (a *auditor) overlapsKeepTheirBounds() {
	var leg *history.Leg
	old, handoffs := map[verify.Address]int64{}, a.Handoffs()
	for _, block := range a.Main.Blocks {
		if len(handoffs) > 0 && handoffs[0].Handoff == block {
			if leg == nil || a.overlapIsUp(leg, block) {
				clear(old)
			}
			leg, handoffs = handoffs[0], handoffs[1:]
			maps.Copy(old, block.Set.Power)
		}
		due := leg != nil && block != leg.Handoff && !a.overlapIsUp(leg, block)
		switch overlaps := block.NextSeated != block.NextSet; {
		case overlaps && !due:
			a.failf("height %d has an overlap, and is not from L+2 to the end of one", block.Height+1)
			return
		case overlaps:
			for address := range block.NextSeated.Power {
				if !block.NextSet.Has(address) && old[address] == 0 && address != history.Counterweight {
					a.failf("%v has a seat in the overlap at height %d, and had none at L", a.Main.NodesOf(address), block.Height+1)
					return
				}
			}
		}
		if lacking, lacks := a.lacksOldSeat(leg, block); due && lacks {
			a.failf("%v has no seat at height %d, in the overlap after L = %d", a.Main.NodesOf(lacking), block.Height+1, leg.Handoff.Height)
			return
		}
	}
}

// overlapIsUp reports whether the time of a leg's overlap was up when a block's next set was decided.
func (a *auditor) overlapIsUp(leg *history.Leg, block *history.Block) bool {
	first, decided := a.Main.Block(leg.Handoff.Height+1), a.Main.Block(block.Height-1)
	return a.Manifest.Overlap == 0 || first != nil && decided.Time.Sub(first.Time) >= a.Manifest.Overlap
}

// lacksOldSeat finds a member of L's set that a block's next set should have, and lacks. The seats
// make way for a change of members and for a later plan, and one that has signed twice is dropped.
func (a *auditor) lacksOldSeat(leg *history.Leg, block *history.Block) (verify.Address, bool) {
	if leg == nil || block.NextSet == nil || a.Manifest.Overlap == 0 {
		return verify.Address{}, false
	}
	sameMembers := len(block.Set.Members) == len(block.NextSet.Members) && block.NextSet.PowerOf(block.Set.Has) == block.NextSet.Total
	if next := a.After(leg); !sameMembers || next != nil && block.Height > next.ApprovedHeight {
		return verify.Address{}, false
	}
	for address := range leg.Handoff.Set.Power {
		if !block.NextSeated.Has(address) && !a.Main.SignedTwice(address, block.Height) {
			return address, true
		}
	}
	return verify.Address{}, false
}
