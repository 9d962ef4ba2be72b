package keeper

import (
	"errors"
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// AddSourceKind lets a plan name one more kind of source. It is called while the application is built.
func (k *Keeper) AddSourceKind(kind types.SourceKind) error {
	if _, err := k.sourceKind(kind.Terms()); err == nil {
		return fmt.Errorf("the application has two sources for %s: leave one out", types.KindOf(kind.Terms()))
	}
	k.sourceKinds = append(k.sourceKinds, kind)
	return nil
}

// StartOn names the module that has the validators when this one begins, in place of staking.
// The name is then kept in the state, so that no later release can seat another set without the gate.
func (k *Keeper) StartOn(module string) { k.startsOn = module }

// startedOn is that name.
func (k *Keeper) startedOn(ctx sdk.Context) (string, error) {
	return stored.OrZero(k.firstSource.Get(ctx))
}

// CheckSources refuses a state that needs a kind of source which the application lacks: that of the last block's signers, or of a later plan.
func (k *Keeper) CheckSources(ctx sdk.Context) error {
	history, err := k.historySince(ctx, max(ctx.BlockHeight(), 1))
	if err != nil {
		return err
	}
	for _, changeover := range history {
		if changeover.Phase == types.PhaseCancelled {
			continue
		}
		if _, err := k.sourceOf(changeover.Plan); err != nil {
			return fmt.Errorf("plan %d supplies the active set, or is under way: %w", changeover.Id, err)
		}
	}
	if begun, err := k.activeSet.Has(ctx); err != nil || !begun { // as just before the upgrade that adds the module
		return err
	}
	_, err = k.sourceAt(ctx, history, max(ctx.BlockHeight(), 1))
	return err
}

// sourceKind is the kind of source that terms name.
func (k *Keeper) sourceKind(terms types.Terms) (types.SourceKind, error) {
	for _, sourceKind := range k.sourceKinds {
		if types.SameKind(sourceKind.Terms(), terms) {
			return sourceKind, nil
		}
	}
	return nil, types.ErrInvalidPlan.Wrapf("this chain cannot take validators from %s", types.KindOf(terms))
}

// sourceOf is the source that a plan names.
func (k *Keeper) sourceOf(plan types.Plan) (types.Source, error) {
	terms, err := plan.Terms()
	if err != nil {
		return nil, err
	}
	return k.sourceOn(terms)
}

// sourceAt is the source of the set that signs a height.
func (k *Keeper) sourceAt(ctx sdk.Context, history types.History, height int64) (types.Source, error) {
	terms, err := k.termsAt(ctx, history, height)
	if err != nil {
		return nil, err
	}
	return k.sourceOn(terms)
}

// sourceNamed goes by the height if there is no name.
func (k *Keeper) sourceNamed(ctx sdk.Context, name *types.SourceRef, height int64) (types.Source, error) {
	if name.GetPlanId() > 0 {
		changeover, err := k.changeovers.Get(ctx, name.PlanId)
		if err != nil {
			return nil, err
		}
		return k.sourceOf(changeover.Plan)
	} else if name != nil {
		return k.sourceAt(ctx, nil, height)
	}
	history, err := k.historySince(ctx, height)
	if err != nil {
		return nil, err
	}
	return k.sourceAt(ctx, history, height)
}

func (k *Keeper) termsAt(ctx sdk.Context, history types.History, height int64) (types.Terms, error) {
	if changeover, found := history.InPowerAt(height); found {
		return changeover.Plan.Terms()
	}
	module, err := k.startedOn(ctx)
	return types.IncumbentTerms(module), err
}

func (k *Keeper) sourceOn(terms types.Terms) (types.Source, error) {
	sourceKind, err := k.sourceKind(terms)
	if err != nil {
		return nil, err
	}
	return sourceKind.Source(terms), nil
}

func (k *Keeper) endSources(ctx sdk.Context, history types.History) error {
	inPower, err := k.termsAt(ctx, history, ctx.BlockHeight())
	if err != nil {
		return err
	}
	for _, sourceKind := range k.sourceKinds {
		if err := sourceKind.EndBlock(ctx, inPower); err != nil {
			return err
		}
	}
	return nil
}

// offer is a source's set, if it has one that CometBFT would accept.
type offer struct {
	set handoff.Set
	// lack says why there is no set.
	lack error
	// candidates are those whom it may offer later.
	candidates handoff.Set
}

// wants reports whether the source offers a validator, or may.
func (o offer) wants(address handoff.Address) bool {
	return o.set.Has(address) || o.candidates.Has(address)
}

// plannedOfferOf is the set of a plan's source, if that is known to be its newest.
func plannedOfferOf(ctx sdk.Context, source types.Source) (offer, error) {
	planned, err := offerOf(ctx, source)
	if err != nil || planned.lack != nil {
		return planned, err
	}
	if err = source.CheckNewest(ctx); errors.Is(err, types.ErrNoSetYet) {
		return offer{lack: err, candidates: planned.candidates}, nil
	}
	return planned, err
}

// offerOf tells a source's lack of a usable set, which must never fail a
// block, from a failure to read it.
func offerOf(ctx sdk.Context, source types.Source) (offer, error) {
	candidates, err := candidatesOf(ctx, source)
	if err != nil {
		return offer{}, err
	}
	set, err := source.Offer(ctx)
	if err == nil {
		err = types.CheckSet(ctx, set)
	}
	if errors.Is(err, types.ErrNoSetYet) || errors.Is(err, types.ErrUnusableSet) {
		return offer{lack: err, candidates: candidates}, nil
	}
	return offer{set: set, candidates: candidates}, err
}
