package follow

import (
	"errors"
	"slices"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/follow/types"
	changeover "example.org/changeover/x/changeover/types"
)

var (
	_ changeover.SourceKind = (*Keeper)(nil)
	_ changeover.Barrer     = (*Keeper)(nil)
)

// Terms is how a plan names a chain to follow.
func (*Keeper) Terms() changeover.Terms { return &types.Terms{} }

// Source follows the chain that the terms name.
func (k *Keeper) Source(terms changeover.Terms) changeover.Source {
	return source{k, *terms.(*types.Terms)}
}

// EndBlock has nothing to do: [Keeper.Attend] has done it, before the offers were read.
func (*Keeper) EndBlock(sdk.Context, changeover.Terms) error { return nil }

// Prepare has the chain take proofs of the provider. If the terms in power have the same one, its proofs serve both.
// If they are the same altogether, the plan is offered the seats as they are.
func (k *Keeper) Prepare(ctx sdk.Context, planned changeover.Terms) error {
	terms := planned.(*types.Terms).WithDefaults()
	if terms.ChainId == ctx.ChainID() {
		return changeover.ErrInvalidPlan.Wrapf("%s cannot follow itself", terms.ChainId)
	}
	if seating, err := k.seatingOn(ctx, terms); err != nil || seating.GetInPower() {
		return err
	}
	if reason := k.cutOff(ctx, terms.ClientId, terms.ChainId); reason != "" {
		return changeover.ErrInvalidPlan.Wrap(reason)
	}
	trusted := k.trustingPeriod(ctx, terms.ClientId)
	if trusted <= terms.Delay {
		return changeover.ErrInvalidPlan.Wrapf("the trusting period of %s, %s, must be longer than the delay, or a forgery could not be reported", terms.ClientId, trusted)
	}
	known, err := k.providers.Has(ctx, providerOf(terms))
	if err == nil && !known {
		err = k.providers.Set(ctx, providerOf(terms), types.Provider{ClientId: terms.ClientId, ChainId: terms.ChainId, ProveAfter: ctx.BlockTime(), TrustingPeriod: trusted})
	}
	if err != nil {
		return err
	}
	p, err := k.proofsOf(ctx, terms)
	if err != nil {
		return err
	}
	if err := k.readEntries(ctx, p); err != nil {
		return err
	}
	seating := types.Seating{Terms: terms, Approved: ctx.BlockTime(), Trouble: "the plan has only just been approved"}
	p.nominate(&seating)
	return errors.Join(k.seatings.Set(ctx, false, seating), k.forgetProviders(ctx))
}

// seatingOn is nil if no plan on those terms is pending or in power.
func (k *Keeper) seatingOn(ctx sdk.Context, terms types.Terms) (seating *types.Seating, err error) {
	seatings, err := k.allSeatings(ctx)
	if i := slices.IndexFunc(seatings, func(s types.Seating) bool { return s.Terms.Same(terms) }); i >= 0 {
		seating = &seatings[i]
	}
	return seating, err
}

// keepOnly forgets the seating of a plan that was cancelled, or that has handed over, and gives the others.
func (k *Keeper) keepOnly(ctx sdk.Context, incumbent, planned changeover.Terms) (kept []types.Seating, _ error) {
	seatings, err := k.allSeatings(ctx)
	for _, seating := range seatings {
		named := planned
		if seating.InPower {
			named = incumbent
		}
		if terms, follows := named.(*types.Terms); follows && terms.Same(seating.Terms) {
			kept = append(kept, seating)
			continue
		}
		if seating.InPower {
			err = errors.Join(err, k.pace.Remove(ctx))
		}
		err = errors.Join(err, k.seatings.Remove(ctx, seating.InPower), k.forgetProviders(ctx))
	}
	return kept, err
}

// forgetProviders drops the proofs that no seating needs. None can be replayed for a later plan, which takes only later headers.
func (k *Keeper) forgetProviders(ctx sdk.Context) error {
	seatings, err := k.allSeatings(ctx)
	if err != nil {
		return err
	}
	providers, err := values(ctx, k.providers, nil)
	for _, provider := range providers {
		id := providerID(provider.ClientId, provider.ChainId)
		if !slices.ContainsFunc(seatings, func(s types.Seating) bool { return providerOf(s.Terms) == id }) {
			all := collections.NewPrefixedPairRange[string, string](id)
			err = errors.Join(err, k.providers.Remove(ctx, id), k.entries.Clear(ctx, all), k.waiting.Clear(ctx, all))
		}
	}
	return err
}
