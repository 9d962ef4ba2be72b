package overview

import (
	"fmt"
	"time"

	"example.org/changeover/x/changeover/types"
)

// An Overlap is the time after a handoff in which the old validators go on signing, so that light clients can skip it.
type Overlap struct {
	PlanID uint64 `json:"plan_id"`
	// Old has the powers of L, by which a light client counts. Its present power is what still signs.
	Old   Set       `json:"old"`
	Until time.Time `json:"until,omitzero"` // zero before L+1
}

func (n Names) overlapOf(status *types.QueryStatusResponse) *Overlap {
	if status.OverlapPlanId == 0 {
		return nil
	}
	overlap := &Overlap{PlanID: status.OverlapPlanId, Old: NewSet(n.describe(status.Overlap, func(m types.Member) Standing {
		if m.Ready || m.SilentSince > 0 && status.Height-m.SilentSince < silentAfter {
			return Signing
		}
		return Silent
	}))}
	if status.OverlapUntil != nil {
		overlap.Until = *status.OverlapUntil
	}
	return overlap
}

// overlapWords says how much of the old power still signs, and whom that is enough for.
func (p *Picture) overlapWords() string {
	old, enough := p.Overlap.Old, "too little for a light client to skip the handoff"
	switch {
	case old.Spare() >= 0:
		enough = "enough for a trust level of 2/3"
	case old.Present > old.Total/3:
		enough = "enough for a trust level of 1/3, and not for 2/3"
	}
	return fmt.Sprintf("%s of the old power still signs, %s; it ends in %s", bar(old.Share(old.Present)), enough, Span(max(0, p.Overlap.Until.Sub(p.BlockTime))))
}

// crossingWords counts the links whose clients are past every handoff, and names the others.
func (p *Picture) crossingWords() string {
	var behind, unseen []string
	for _, link := range p.Links {
		if _, lacks := link.Lacks(p); lacks {
			behind = append(behind, link.Chain)
		} else if link.Theirs == nil && link.WasmHeight == 0 {
			unseen = append(unseen, link.Chain)
		}
	}
	const named = 3
	words := fmt.Sprintf("%d of %d links", len(p.Links)-len(behind)-len(unseen), len(p.Links))
	if len(behind) > 0 {
		words += "; not yet " + Some(behind, named)
	}
	if len(unseen) > 0 {
		words += "; unknown for " + Some(unseen, named)
	}
	return words
}
