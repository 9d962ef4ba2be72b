package types

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.org/changeover/handoff"
)

// Validate checks what can be checked without the list.
func (t *ListChanges) Validate() error {
	keys := slices.Clone(t.Drop)
	for _, change := range t.Powers {
		if keys = append(keys, change.PubKey); change.To <= 0 {
			return fmt.Errorf("a power goes to %d, and must be positive: drop the validator instead", change.To)
		}
	}
	for _, key := range keys {
		if _, err := key.Parse(); err != nil {
			return err
		}
	}
	switch {
	case len(t.Add) > 0:
		return (&ListTerms{Validators: t.Add}).Validate()
	case len(keys) == 0:
		return errors.New("it changes nothing")
	}
	return nil
}

// Newest is the last changeover that was not cancelled. It is pending, or in power.
func (h History) Newest() Changeover {
	for _, c := range slices.Backward(h) {
		if c.Phase != PhaseCancelled {
			return c
		}
	}
	return Changeover{}
}

// WholeList is the id of the plan that spelt out the list which this changeover has, or has changed.
func (c Changeover) WholeList() uint64 { return cmp.Or(c.ListId, c.Id) }

// Apply makes the plan that follows the newest. Keys are compared by their heirs, so no rotation makes the changes stale.
func (t *ListChanges) Apply(newest Changeover, heir func(handoff.Address) handoff.Address) (Plan, error) {
	list, isList := ListOf(newest.Plan)
	if !isList || newest.WholeList() != t.ListId {
		return Plan{}, ErrStale.Wrapf("it changes the list of plan %d, and the newest plan but for such changes is %d", t.ListId, newest.WholeList())
	}
	member := func(key PublicKey) handoff.Address { return heir(MemberOf(key, 0).Address) }
	places, dropped := map[handoff.Address]int{}, handoff.AddressSet{}
	for i, listed := range list.Validators {
		places[member(listed.PubKey)] = i
	}
	for _, change := range t.Powers {
		i, listed := places[member(change.PubKey)]
		if !listed || list.Validators[i].Power != change.From {
			return Plan{}, ErrStale.Wrapf("the list does not have %X with the power %d", member(change.PubKey), change.From)
		}
		list.Validators[i].Power = change.To
	}
	for _, key := range t.Drop {
		if _, dropped[member(key)] = places[member(key)]; !dropped[member(key)] {
			return Plan{}, ErrStale.Wrapf("%X is not on the list", member(key))
		}
	}
	for _, added := range t.Add {
		if _, listed := places[member(added.PubKey)]; listed && !dropped[member(added.PubKey)] {
			return Plan{}, ErrStale.Wrapf("%X is on the list already", member(added.PubKey))
		}
	}
	list.Validators = append(slices.DeleteFunc(list.Validators, func(v ListedValidator) bool { return dropped[member(v.PubKey)] }), t.Add...)

	plan := newest.Plan
	if !newest.Phase.Pending() { // these were voted for one handoff
		plan.HandoffBonus, plan.Rules.ShedAfter, plan.Rules.Overlap, plan.Rules.OverlapPay = nil, 0, nil, nil
	}
	changed, err := NewPlan(list, plan.Rules)
	plan.Source = changed.Source
	return plan, cmp.Or(err, plan.Validate())
}
