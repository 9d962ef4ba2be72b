package follow

import (
	"errors"
	"maps"
	"slices"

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
	convicted, convictedErr := k.payroll.ConvictedAmong(ctx, handoff.AddressSet{address: true})
	switch barred, err := k.barred.Has(ctx, []byte(accountOf(listing.Operator))); {
	case err != nil || convictedErr != nil:
		return errors.Join(err, convictedErr)
	case convicted[address] || barred:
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
	convicted, convictedErr := k.payroll.ConvictedAmong(ctx, handoff.AddressSet{address: true})
	err = errors.Join(err, convictedErr, k.bindings.Set(ctx, address[:], types.Binding{
		Address: address[:], Operator: entry.Operator, Counted: true, Name: listing.Name, Payee: listing.Payee,
	}))
	if err != nil || !convicted[address] {
		return err
	}
	return k.Bar(ctx, address) // it has signed twice under another source, while its entry waited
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

// Bar bars the operator of a key that has signed twice, under whatever source.
func (k *Keeper) Bar(ctx sdk.Context, offender handoff.Address) error {
	binding, err := stored.OrNil(k.bindings.Get(ctx, offender[:]))
	if !binding.GetCounted() {
		return err
	}
	return k.barred.Set(ctx, []byte(accountOf(binding.Operator)))
}

// bars are what keeps some entries from counting.
type bars struct {
	operators map[account]bool
	// resigned keys count for no candidate either. Their operators may list others.
	resigned handoff.AddressSet
}

// exclude reports whether an entry makes no candidate.
func (b bars) exclude(entry types.Entry) bool {
	return b.operators[accountOf(entry.Operator)] || len(b.resigned) > 0 && b.resigned[addressOf(entry.PubKey)]
}

// barsOn is for the entries that count or wait.
func (k *Keeper) barsOn(ctx sdk.Context, p *proofs) (b bars, err error) {
	keys := handoff.AddressSet{}
	for _, entry := range slices.AppendSeq(slices.Clone(p.waiting), maps.Values(p.entries)) {
		if entry.Tag != "" {
			keys[addressOf(entry.PubKey)] = true
		}
	}
	if b.resigned, err = k.profiles.Resigned(ctx, keys); err != nil {
		return b, err
	}
	b.operators, err = k.barredOperators(ctx)
	return b, err
}

// barredOperators are few, since each has had a place in a followed chain's active set.
func (k *Keeper) barredOperators(ctx sdk.Context) (map[account]bool, error) {
	operators := map[account]bool{}
	return operators, k.barred.Walk(ctx, nil, func(operator []byte) (stop bool, _ error) {
		operators[account(operator)] = true
		return false, nil
	})
}

// barredAmong picks the keys whose operators are barred.
func (k *Keeper) barredAmong(ctx sdk.Context, addresses handoff.AddressSet) (handoff.AddressSet, error) {
	barred := handoff.AddressSet{}
	operators, err := k.barredOperators(ctx)
	if err != nil || len(operators) == 0 {
		return barred, err
	}
	identities, err := k.listed(ctx, addresses)
	for address, identity := range identities {
		if operators[accountOf(identity.Operator)] {
			barred[address] = true
		}
	}
	return barred, err
}
