// Package list is the source whose set governance spells out in the plan.
//
// The set is the plan's, with each key that has been rotated replaced by its newest, and less any member that has signed twice or resigned.
package list

import (
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/profiles"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// SourceKind lets a plan name a list.
type SourceKind struct {
	Payroll  *payroll.Payroll
	Profiles profiles.Store

	// Both are by the old key's address.
	rotated, requested collections.Map[[]byte, types.KeyRotation]
	// These index the rotated: a member's first key by each later one, and its last rotation by its first key.
	firstKeys     collections.Map[[]byte, []byte]
	lastRotations collections.Map[[]byte, types.KeyRotation]
	// struck has the first key of each member that has signed twice with a key that it has rotated away.
	struck collections.KeySet[[]byte]
}

// New keeps its state in x/changeover's store.
func New(cdc codec.BinaryCodec, store store.KVStoreService, pay *payroll.Payroll) SourceKind {
	schema, rotation := collections.NewSchemaBuilder(store), codec.CollValue[types.KeyRotation](cdc)
	return SourceKind{
		Payroll:   pay,
		Profiles:  profiles.New(cdc, store),
		rotated:   collections.NewMap(schema, collections.NewPrefix(46), "rotated_keys", collections.BytesKey, rotation),
		requested: collections.NewMap(schema, collections.NewPrefix(47), "requested_rotations", collections.BytesKey, rotation),

		firstKeys:     collections.NewMap(schema, collections.NewPrefix(48), "first_keys", collections.BytesKey, collections.BytesValue),
		lastRotations: collections.NewMap(schema, collections.NewPrefix(49), "last_rotations", collections.BytesKey, rotation),
		struck:        collections.NewKeySet(schema, collections.NewPrefix(112), "struck", collections.BytesKey),
	}
}

var (
	_ types.SourceKind = SourceKind{}
	_ types.Barrer     = SourceKind{}
	_ profiles.Source  = source{}
)

// Terms is how a plan names a list.
func (SourceKind) Terms() types.Terms { return &types.ListTerms{} }

// Prepare refuses a list that could not be active or paid. A key that has signed
// twice, perhaps during the vote, does not spoil the plan: it is merely never offered.
func (d SourceKind) Prepare(ctx sdk.Context, planned types.Terms) error {
	terms := planned.(*types.ListTerms)
	for _, listed := range terms.Validators {
		if d.Payroll.CheckPayee(listed.Payee) != nil {
			return types.ErrInvalidPlan.Wrapf("%s may not be paid", listed.Payee)
		}
	}
	keys, err := d.keysOf(ctx, terms)
	if err != nil {
		return err
	}
	if err := types.CheckSet(ctx, keys.set(terms)); err != nil {
		return err
	}
	offered, err := d.Source(terms).Offer(ctx)
	if err == nil && len(offered) == 0 {
		return types.ErrInvalidPlan.Wrap("every validator on the list has resigned or signed twice: add another")
	}
	return err
}

// Source is the list in the terms.
func (d SourceKind) Source(terms types.Terms) types.Source {
	return source{d, terms.(*types.ListTerms)}
}

// EndBlock has nothing to do.
func (SourceKind) EndBlock(sdk.Context, types.Terms) error { return nil }

type source struct {
	SourceKind
	terms *types.ListTerms
}

func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	keys, keysErr := s.keysOf(ctx, s.terms)
	set := keys.set(s.terms)
	convicted, convictedErr := s.convictedAmong(ctx, keys, set.Addresses())
	resigned, err := s.Profiles.Resigned(ctx, set.Addresses())
	return set.Without(convicted).Without(resigned), errors.Join(keysErr, convictedErr, err)
}

func (s source) Listed(ctx sdk.Context, address handoff.Address) (types.Identity, bool, error) {
	keys, err := s.keysOf(ctx, s.terms)
	listed, known := keys.listed(s.terms)[address]
	return listed, known, err
}

func (source) Needs(sdk.Context, handoff.Address) (string, error) { return "", nil }

// Candidates are the keys that wait to take a member's seat.
func (s source) Candidates(ctx sdk.Context) (handoff.Set, error) {
	requests, err := s.Requests(ctx)
	var waiting []handoff.Member
	for _, request := range requests {
		waiting = append(waiting, types.MemberOf(request.NewKey, 1))
	}
	return handoff.NewSet(waiting...), err
}

// Identities has each member's previous key too, and any earlier one that still votes: the last votes come after the rotation.
func (s source) Identities(ctx sdk.Context) (types.Identities, error) {
	keys, err := s.keysOf(ctx, s.terms)
	who := keys.listed(s.terms)
	err = errors.Join(err, s.Profiles.Overlay(ctx, who))
	for _, rotation := range keys {
		if identity, listed := who[rotation.New()]; listed {
			who[rotation.Old()] = identity
		}
	}
	for _, vote := range ctx.VoteInfos() {
		voter := types.AddressOf(vote.Validator.Address)
		if _, known := who[voter]; known {
			continue
		}
		first, unread := s.FirstKey(ctx, voter)
		err = errors.Join(err, unread)
		if identity, listed := who[keys.newest(handoff.Member{Address: first}).Address]; listed {
			who[voter] = identity
		}
	}
	return who, err
}

// HandleLastCommit excuses nobody, since going unpaid is all that absence costs: only governance edits a list.
func (s source) HandleLastCommit(ctx sdk.Context, _ types.LastCommit) error {
	who, err := s.Identities(ctx)
	if err != nil {
		return err
	}
	return s.Payroll.PayLastCommit(ctx, s.terms.Pay, who)
}

func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	who, err := s.Identities(ctx)
	if err != nil {
		return nil, err
	}
	return s.Payroll.PayBonus(ctx, amount, signers, who)
}

// HandleEvidence has no stake to slash. The module convicts the offender, which takes it off the list.
func (source) HandleEvidence(sdk.Context) error { return nil }

func (source) CheckNewest(sdk.Context) error            { return nil }
func (source) Activated(sdk.Context, handoff.Set) error { return nil }
func (source) Alarm(sdk.Context) (string, error)        { return "", nil }
