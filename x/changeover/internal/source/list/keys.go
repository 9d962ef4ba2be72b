package list

import (
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Keys is every rotation that has been made. They hold for all lists, so an amendment that was drafted earlier cannot bring a stolen key back.
type Keys struct {
	from, to map[handoff.Address]types.KeyRotation
}

// Rotations are those that have been made.
func (d SourceKind) Rotations(ctx sdk.Context) ([]types.KeyRotation, error) {
	return all(ctx, d.rotated)
}

// Keys reads them.
func (d SourceKind) Keys(ctx sdk.Context) (Keys, error) {
	keys := Keys{map[handoff.Address]types.KeyRotation{}, map[handoff.Address]types.KeyRotation{}}
	rotations, err := d.Rotations(ctx)
	for _, rotation := range rotations {
		keys.from[rotation.Old()], keys.to[rotation.New()] = rotation, rotation
	}
	return keys, err
}

// Former lists the keys that came before one, newest first.
func (k Keys) Former(address handoff.Address) (former []handoff.Address) {
	for rotation, found := k.to[address]; found; rotation, found = k.to[rotation.Old()] {
		former = append(former, rotation.Old())
	}
	return former
}

func (k Keys) newest(m handoff.Member) handoff.Member {
	for rotation, found := k.from[m.Address]; found; rotation, found = k.from[m.Address] {
		m = types.MemberOf(rotation.NewKey, m.Power)
	}
	return m
}

func (k Keys) set(terms *types.ListTerms) handoff.Set {
	members := make([]handoff.Member, len(terms.Validators))
	for i, listed := range terms.Validators {
		members[i] = k.newest(listed.Member())
	}
	return handoff.NewSet(members...)
}

// heirsOf gives the newest key of each. A member answers for what its former keys signed.
func (k Keys) heirsOf(addresses handoff.AddressSet) handoff.AddressSet {
	heirs := handoff.AddressSet{}
	for address := range addresses {
		heirs[k.newest(handoff.Member{Address: address}).Address] = true
	}
	return heirs
}

// Export lists the rotations that were made, and those that wait.
func (d SourceKind) Export(ctx sdk.Context) ([]types.KeyRotation, error) {
	made, madeErr := d.Rotations(ctx)
	waiting, err := d.Requests(ctx)
	return append(made, waiting...), errors.Join(madeErr, err)
}

// Import is the inverse of [SourceKind.Export].
func (d SourceKind) Import(ctx sdk.Context, rotations []types.KeyRotation) (err error) {
	for _, rotation := range rotations {
		into := d.rotated
		if rotation.Time == nil {
			into = d.requested
		}
		err = errors.Join(err, into.Set(ctx, rotation.OldAddress, rotation))
	}
	return err
}

func all(ctx sdk.Context, stored collections.Map[[]byte, types.KeyRotation]) ([]types.KeyRotation, error) {
	rotations, err := stored.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return rotations.Values()
}
