package types

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"time"
)

// Basis names the latest plan whose swap has been made. It covers only what governance has decided:
// rotations, convictions, profiles and resignations are stored apart from any plan, and hold for every plan.
func (h History) Basis() Basis {
	inPower, changedHands := h.InPowerAt(math.MaxInt64)
	if !changedHands {
		return Basis{}
	}
	terms := inPower.Plan.Source
	hash := sha256.Sum256(slices.Concat([]byte(terms.TypeUrl), []byte{0}, terms.Value))
	return Basis{PlanId: inPower.Id, TermsHash: hash[:]}
}

// CheckCurrent refuses a basis that is no longer the chain's. A message that names no basis passes.
func (b *Basis) CheckCurrent(current Basis) error {
	switch {
	case b == nil:
		return nil
	case b.PlanId != current.PlanId:
		return ErrStale.Wrapf("plan %d has taken effect since it was drafted", current.PlanId)
	case !bytes.Equal(b.TermsHash, current.TermsHash):
		return ErrStale.Wrapf("the terms of plan %d have changed since it was drafted", current.PlanId)
	}
	return nil
}

// CheckCancel refuses to cancel the latest changeover unless that is pending, and has the given id. Zero stands for any.
func (c Changeover) CheckCancel(id uint64) error {
	switch {
	case !c.Phase.Pending():
		return ErrNothingPending.Wrapf("the chain is in %s", c.Phase)
	case id != 0 && id != c.Id:
		return ErrStale.Wrapf("it cancels plan %d, and plan %d is pending", id, c.Id)
	}
	return nil
}

// EvidenceAgeAfter is evidence.max_age_duration as the message would leave it.
func (m *MsgPlan) EvidenceAgeAfter(age, unbonding time.Duration) (time.Duration, error) {
	switch from := m.GetRaiseEvidenceAgeFrom(); {
	case from == nil || age >= unbonding:
		return age, nil
	case age != *from:
		return age, ErrStale.Wrapf("evidence.max_age_duration has changed from %s to %s since it was drafted", *from, age)
	}
	return unbonding, nil
}
