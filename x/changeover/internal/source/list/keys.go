package list

import (
	"cmp"
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Rotations are those that have been made. They hold for all lists, so an amendment that was drafted earlier cannot bring a stolen key back.
func (d SourceKind) Rotations(ctx sdk.Context) ([]types.KeyRotation, error) {
	return stored.Values(ctx, d.rotated)
}

// Predecessors has, for each key that a rotation brought in, the one that it replaced.
type Predecessors map[handoff.Address]handoff.Address

// Predecessors reads every rotation, so it is not for an ordinary block.
func (d SourceKind) Predecessors(ctx sdk.Context) (Predecessors, error) {
	before := Predecessors{}
	rotations, err := d.Rotations(ctx)
	for _, rotation := range rotations {
		before[rotation.New()] = rotation.Old()
	}
	return before, err
}

// Former lists the keys that came before one, newest first.
func (p Predecessors) Former(address handoff.Address) (former []handoff.Address) {
	for old, found := p[address]; found; old, found = p[old] {
		former = append(former, old)
	}
	return former
}

// Index notes each member's first key and last rotation, for a state that has only the rotations.
func (d SourceKind) Index(ctx sdk.Context) error {
	rotations, err := d.Rotations(ctx)
	from, later := map[handoff.Address]types.KeyRotation{}, handoff.AddressSet{}
	for _, rotation := range rotations {
		from[rotation.Old()], later[rotation.New()] = rotation, true
	}
	for _, rotation := range rotations {
		for more := !later[rotation.Old()]; more; rotation, more = from[rotation.New()] {
			err = errors.Join(err, d.record(ctx, rotation))
		}
	}
	return err
}

// indexed adds the index, in memory, to a state that lacks it: a query may be of a height before version 3.
func (d SourceKind) indexed(ctx sdk.Context) (sdk.Context, error) {
	var found bool
	err := d.firstKeys.Walk(ctx, nil, func(_, _ []byte) (stop bool, _ error) {
		found = true
		return true, nil
	})
	if err != nil || found {
		return ctx, err
	}
	ctx, _ = ctx.CacheContext()
	return ctx, d.Index(ctx)
}

// record keeps a member's newest rotation.
func (d SourceKind) record(ctx sdk.Context, rotation types.KeyRotation) error {
	first, err := d.FirstKey(ctx, rotation.Old())
	next := rotation.New()
	return errors.Join(err, d.rotated.Set(ctx, rotation.OldAddress, rotation), d.firstKeys.Set(ctx, next[:], first[:]), d.lastRotations.Set(ctx, first[:], rotation))
}

// StruckOff lists the newest key of each validator that has signed twice.
func (d SourceKind) StruckOff(ctx sdk.Context) (handoff.AddressSet, error) {
	convicted, err := d.Payroll.Convicted(ctx)
	if err != nil {
		return nil, err
	}
	keys, err := d.keysOf(ctx, &types.ListTerms{}, convicted.Sorted()...)
	return keys.heirsOf(convicted), err
}

// Bar has a member answer for what its former key has signed.
func (d SourceKind) Bar(ctx sdk.Context, offender handoff.Address) error {
	first, firstErr := d.FirstKey(ctx, offender)
	former, err := d.rotated.Has(ctx, offender[:])
	if err = errors.Join(err, firstErr); err != nil || !former {
		return err
	}
	return d.struck.Set(ctx, first[:])
}

// convictedAmong picks the keys that have signed twice, or whose members' former keys have.
func (d SourceKind) convictedAmong(ctx sdk.Context, rotations keys, among handoff.AddressSet) (handoff.AddressSet, error) {
	convicted, err := d.Payroll.ConvictedAmong(ctx, among)
	return convicted, errors.Join(err, d.struck.Walk(ctx, nil, func(first []byte) (stop bool, _ error) {
		if heir := rotations.newest(handoff.Member{Address: types.AddressOf(first)}).Address; among[heir] {
			convicted[heir] = true
		}
		return false, nil
	}))
}

// RotatedAway picks the keys that a rotation has replaced.
func (d SourceKind) RotatedAway(ctx sdk.Context, among handoff.AddressSet) (handoff.AddressSet, error) {
	former := handoff.AddressSet{}
	return former, stored.Among(ctx, d.rotated, among, func(key handoff.Address, _ types.KeyRotation) { former[key] = true })
}

// FirstKey is the key that a validator had before any rotation.
func (d SourceKind) FirstKey(ctx sdk.Context, address handoff.Address) (handoff.Address, error) {
	first, err := d.firstKeys.Get(ctx, address[:])
	if errors.Is(err, collections.ErrNotFound) {
		return address, nil
	}
	return types.AddressOf(first), err
}

// keys has, for each of some keys, the last rotation of the member that has or had it.
type keys map[handoff.Address]types.KeyRotation

// keysOf reads those of a list and some more. Its work does not grow with the number of a member's rotations.
func (d SourceKind) keysOf(ctx sdk.Context, terms *types.ListTerms, more ...handoff.Address) (keys, error) {
	ctx, err := d.indexed(ctx)
	if err != nil {
		return nil, err
	}
	last := keys{}
	err = d.lastRotations.Walk(ctx, nil, func(first []byte, rotation types.KeyRotation) (stop bool, _ error) {
		last[types.AddressOf(first)], last[rotation.New()] = rotation, rotation
		return false, nil
	})
	if err != nil || len(last) == 0 {
		return nil, err
	}
	for _, listed := range terms.Validators {
		more = append(more, listed.Member().Address)
	}
	for _, address := range more {
		first, unread := d.FirstKey(ctx, address)
		if err = errors.Join(err, unread); first != address {
			last[address] = last[first]
		}
	}
	return last, err
}

func (k keys) newest(m handoff.Member) handoff.Member {
	if rotation, found := k[m.Address]; found {
		return types.MemberOf(rotation.NewKey, m.Power)
	}
	return m
}

func (k keys) set(terms *types.ListTerms) handoff.Set {
	members := make([]handoff.Member, len(terms.Validators))
	for i, listed := range terms.Validators {
		members[i] = k.newest(listed.Member())
	}
	return handoff.NewSet(members...)
}

// listed is what the plan says of each member, by its newest key.
func (k keys) listed(terms *types.ListTerms) types.Identities {
	who := make(types.Identities, len(terms.Validators))
	for _, listed := range terms.Validators {
		who[k.newest(listed.Member()).Address] = types.Identity{Name: listed.Name, Payee: listed.Payee}
	}
	return who
}

// Amend makes the plan that follows the newest one.
func (d SourceKind) Amend(ctx sdk.Context, newest types.Changeover, changes *types.ListChanges) (types.Plan, error) {
	keys, unread := d.keysOf(ctx, &types.ListTerms{})
	plan, err := changes.Apply(newest, func(address handoff.Address) handoff.Address {
		first, err := d.FirstKey(ctx, address)
		unread = errors.Join(unread, err)
		return keys.newest(handoff.Member{Address: first}).Address
	})
	return plan, cmp.Or(unread, err)
}

// heirsOf gives the newest key of each. A member answers for what its former keys signed.
func (k keys) heirsOf(addresses handoff.AddressSet) handoff.AddressSet {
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
	return errors.Join(err, d.Index(ctx))
}
