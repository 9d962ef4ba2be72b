package follow

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/stored"
	changeover "example.org/changeover/x/changeover/types"
)

// account is an operator's address without its prefix, so that an operator is the same under any provider.
type account string

func accountOf(operator string) account {
	raw, _ := types.OperatorBytes(operator) // it was checked before it was stored
	return account(raw)
}

func addressOf(key changeover.PublicKey) handoff.Address { return changeover.MemberOf(key, 1).Address }

// bind keeps a listing that has been checked, if its operator may have that key.
func (k *Keeper) bind(ctx sdk.Context, provider types.Provider, listing changeover.Listing) error {
	address := addressOf(listing.PubKey)
	bound, err := stored.OrNil(k.bindings.Get(ctx, address[:]))
	if err != nil {
		return err
	}
	switch bars, err := k.bars(ctx); {
	case err != nil:
		return err
	case bars.keys[address] || bars.operators[accountOf(listing.Operator)]:
		return types.ErrInvalidListing.Wrapf("its key, or another of %s, has signed twice on this chain", listing.Operator)
	case bound != nil && accountOf(bound.Operator) != accountOf(listing.Operator):
		return types.ErrInvalidListing.Wrapf("its key is bound to %s: make a new one", bound.Operator)
	// Staking takes any public key for a new validator, so one that is bound already must not be spoilt by that.
	case bound == nil && provider.Has(types.KeyHash(types.BareKey(listing.PubKey))):
		return types.ErrInvalidListing.Wrapf("its key signs for %s: make a new one", provider.ChainId)
	case bound == nil:
		if err := k.bindings.Set(ctx, address[:], types.Binding{Address: address[:], Operator: listing.Operator}); err != nil {
			return err
		}
	}
	return k.listings.Set(ctx, listing.Tag(), listing)
}

// count has an operator answer for the key of an entry that begins to count, and be paid as its listing says.
func (k *Keeper) count(ctx sdk.Context, entry types.Entry) error {
	listing, err := k.listings.Get(ctx, entry.Tag)
	address := addressOf(entry.PubKey)
	return errors.Join(err, k.bindings.Set(ctx, address[:], types.Binding{
		Address: address[:], Operator: entry.Operator, Counted: true, Name: listing.Name, Payee: listing.Payee,
	}))
}

// identities has what validators have changed since their listings.
func (k *Keeper) identities(ctx sdk.Context, addresses handoff.AddressSet) (changeover.Identities, error) {
	who, err := k.listed(ctx, addresses)
	return who, errors.Join(err, k.profiles.Overlay(ctx, who))
}

func (k *Keeper) listed(ctx sdk.Context, addresses handoff.AddressSet) (changeover.Identities, error) {
	identities := make(changeover.Identities, len(addresses))
	for _, address := range addresses.Sorted() {
		binding, err := stored.OrNil(k.bindings.Get(ctx, address[:]))
		if err != nil {
			return nil, err
		}
		if binding.GetCounted() {
			identities[address] = changeover.Identity{Name: binding.Name, Payee: binding.Payee, Operator: binding.Operator}
		}
	}
	return identities, nil
}

// bars are the keys that have signed twice, under whatever source, and their operators.
type bars struct {
	keys      handoff.AddressSet
	operators map[account]bool
	// resigned keys count for no candidate either. Their operators may list others.
	resigned handoff.AddressSet
}

// exclude reports whether an entry makes no candidate.
func (b bars) exclude(entry types.Entry) bool {
	return b.operators[accountOf(entry.Operator)] || len(b.resigned) > 0 && b.resigned[addressOf(entry.PubKey)]
}

func (k *Keeper) bars(ctx sdk.Context) (b bars, err error) {
	if b.keys, err = k.payroll.Convicted(ctx); err != nil {
		return b, err
	}
	if b.resigned, err = k.profiles.Resigned(ctx); err != nil {
		return b, err
	}
	offenders, err := k.listed(ctx, b.keys)
	b.operators = map[account]bool{}
	for _, offender := range offenders {
		b.operators[accountOf(offender.Operator)] = true
	}
	return b, err
}

// barredAmong picks the keys whose operators are barred.
func (k *Keeper) barredAmong(ctx sdk.Context, addresses handoff.AddressSet) (handoff.AddressSet, error) {
	barred := handoff.AddressSet{}
	bars, err := k.bars(ctx)
	if err != nil || len(bars.operators) == 0 {
		return barred, err
	}
	identities, err := k.listed(ctx, addresses)
	for address, identity := range identities {
		if bars.operators[accountOf(identity.Operator)] {
			barred[address] = true
		}
	}
	return barred, err
}
