package keeper

import (
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// awaited lists the validators from which heartbeats are wanted after a decision: the members of
// the planned set and of a held update, and those who are shed. Nobody else may use the chain free of fees.
func (s situation) awaited(d decision) handoff.Set {
	switch {
	case d.swap:
		return nil
	case d.held != nil:
		return s.current.set.Apply(s.planned.set)
	}
	return s.current.set.Only(d.shed).Apply(s.planned.set)
}

// listAwaited stores their keys by address. Anyone may send a heartbeat for
// nothing, so refusing one must not take reading a whole set.
func (k *Keeper) listAwaited(ctx sdk.Context, awaited handoff.Set) error {
	stored, err := k.awaited.Iterate(ctx, nil)
	if err != nil {
		return err
	}
	addresses, err := stored.Keys()
	if err != nil {
		return err
	}
	for _, m := range awaited.Without(types.AddressSetOf(addresses)) {
		if err := k.awaited.Set(ctx, m.Address[:], types.KeyOf(m)); err != nil {
			return err
		}
	}
	for _, address := range slices.DeleteFunc(addresses, func(address []byte) bool { return awaited.Has(types.AddressOf(address)) }) {
		if err := k.awaited.Remove(ctx, address); err != nil {
			return err
		}
	}
	return nil
}
