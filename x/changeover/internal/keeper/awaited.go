package keeper

import (
	"slices"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// awaited lists the validators from which heartbeats are wanted after a decision: the members of the planned set
// and of a held update, those who are shed or have given notice, and candidates. Nobody else may use the chain free of fees.
func (s situation) awaited(d decision) handoff.Set {
	leaving := d.set.Only(s.notices)
	switch {
	case d.swap:
		return s.planned.candidates.Without(d.set.Addresses())
	case d.held != nil:
		return s.current.set.Apply(slices.Concat(leaving, s.current.candidates, s.planned.candidates, s.planned.set))
	}
	return s.current.set.Only(d.shed).Apply(slices.Concat(leaving, s.current.candidates.Without(d.set.Addresses()), s.planned.candidates, s.planned.set))
}

func candidatesOf(ctx sdk.Context, source types.Source) (handoff.Set, error) {
	if recruiter, recruits := source.(types.Recruiter); recruits {
		return recruiter.Candidates(ctx)
	}
	return nil, nil
}

// leavers lists those whose notice is taken after a decision: the seated that have given none, while a plan is pending.
func (s situation) leavers(d decision) handoff.Set {
	if d.swap || !s.latest.Phase.Pending() {
		return nil
	}
	return d.set.Without(s.notices)
}

// listKeys stores a set's keys by address. Anyone may send a heartbeat for
// nothing, so refusing one must not take reading a whole set.
func listKeys(ctx sdk.Context, keys collections.Map[[]byte, types.PublicKey], set handoff.Set) error {
	stored, err := keys.Iterate(ctx, nil)
	if err != nil {
		return err
	}
	addresses, err := stored.Keys()
	if err != nil {
		return err
	}
	for _, m := range set.Without(types.AddressSetOf(addresses)) {
		if err := keys.Set(ctx, m.Address[:], types.KeyOf(m)); err != nil {
			return err
		}
	}
	for _, address := range slices.DeleteFunc(addresses, func(address []byte) bool { return set.Has(types.AddressOf(address)) }) {
		if err := keys.Remove(ctx, address); err != nil {
			return err
		}
	}
	return nil
}
