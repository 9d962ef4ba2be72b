package keeper

import (
	"errors"
	"time"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/comet"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// CometBFT checks evidence against the header of its height, which a validator that has state-synced lacks. So the module also takes
// evidence in transactions, and checks it against the sets that it keeps. Such a report joins the evidence of the next block.

// A charge is a key, and the plan that was in power when it offended. One punishment answers for all its offences under that plan so far.
type charge = collections.Pair[[]byte, uint64]

func (k *Keeper) chargeOf(ctx sdk.Context, offender []byte, height int64) (charge, error) {
	history, err := k.historySince(ctx, height)
	inPower, _ := history.InPowerAt(height)
	return collections.Join(offender, inPower.Id), err
}

// isNews is false of an offence that has been reported, or answered for.
func (k *Keeper) isNews(ctx sdk.Context, c charge, height int64) (bool, error) {
	waiting, waitingErr := k.reports.Has(ctx, c)
	answeredAt, err := stored.OrZero(k.answered.Get(ctx, c))
	return !waiting && answeredAt < height, errors.Join(waitingErr, err)
}

var errNoNews = types.ErrEvidence.Wrap("the chain has had evidence against that validator already")

// report fails unless one of the offenders has yet to answer. They must be of the set of the offence's height.
func (k *Keeper) report(ctx sdk.Context, kind comet.MisbehaviorType, at types.BlockInfo, set handoff.Set, offenders handoff.AddressSet) error {
	plan, err := k.chargeOf(ctx, nil, at.Height)
	if err != nil {
		return err
	}
	outcome := errNoNews
	for _, m := range set.Only(offenders) {
		c := collections.Join(m.Address[:], plan.K2())
		news, err := k.isNews(ctx, c, at.Height)
		if err == nil && news {
			outcome, err = nil, k.reports.Set(ctx, c, types.Offence{Type: int32(kind), Address: m.Address[:], Power: m.Power, TotalPower: set.Total(), At: at})
		}
		if err != nil {
			return err
		}
	}
	return outcome
}

// dateOffence refuses a height for which nobody answers. The time that the offender signed counts only if the module has none for that height.
func (k *Keeper) dateOffence(ctx sdk.Context, height int64, signed time.Time) (at types.BlockInfo, _ error) {
	first, err := stored.OrZero(k.firstHeight.Get(ctx))
	if err != nil {
		return at, err
	}
	switch {
	case height > ctx.BlockHeight():
		return at, types.ErrEvidence.Wrapf("this chain has no block %d", height)
	case height < first:
		return at, types.ErrEvidence.Wrapf("this chain has no block %d on record: it is too old for its validators to answer for it", height)
	}
	latest, near, err := k.timeAfter(ctx, height)
	if err != nil {
		return at, err
	}
	if at = (types.BlockInfo{Height: height, Time: latest}); !near && signed.Before(latest) {
		at.Time = signed
	}
	unbonding, err := k.unbondingTime(ctx)
	if err == nil && (ctx.BlockTime().Sub(at.Time) > unbonding || hasExpired(ctx, at)) {
		err = types.ErrEvidence.Wrapf("block %d is too old for its validators to answer for it", height)
	}
	return at, err
}

// refuseBefore ends reports of earlier heights, for good.
func (k *Keeper) refuseBefore(ctx sdk.Context, height int64) error {
	if first, err := stored.OrZero(k.firstHeight.Get(ctx)); err != nil || height <= first {
		return err
	}
	return k.firstHeight.Set(ctx, height)
}

// refusePruned is a step to version 5. Version 4 did not note what it had pruned, but a handoff or a change of scale
// from before the oldest record shows that the set which would stand in for the earlier heights is not theirs.
func (k *Keeper) refusePruned(ctx sdk.Context) error {
	oldest := ctx.BlockHeight()
	err := k.setChanges.Walk(ctx, nil, func(height int64, _ types.SetChange) (stop bool, _ error) {
		oldest = height
		return true, nil
	})
	if err != nil {
		return err
	}
	history, err := k.historySince(ctx, oldest-1)
	if err != nil {
		return err
	}
	if inPower, found := history.InPowerAt(oldest - 1); found {
		err = k.refuseBefore(ctx, inPower.HandoffHeight+1)
	}
	var rescaled int64
	unread := k.scales.Walk(ctx, new(collections.Range[int64]).EndExclusive(oldest).Descending(), func(height, _ int64) (stop bool, _ error) {
		rescaled = height
		return true, nil
	})
	return errors.Join(err, unread, k.refuseBefore(ctx, rescaled))
}

// hasExpired is the rule of CometBFT and of x/evidence.
func hasExpired(ctx sdk.Context, at types.BlockInfo) bool {
	limits := ctx.ConsensusParams().Evidence
	return ctx.BlockTime().Sub(at.Time) > limits.GetMaxAgeDuration() && ctx.BlockHeight()-at.Height > limits.GetMaxAgeNumBlocks()
}

// gatherOffences lists the last block's reports and this block's evidence, with each offence once.
func (k *Keeper) gatherOffences(ctx sdk.Context) (distinct []types.Offence, _ error) {
	offences, err := stored.Values(ctx, k.reports)
	if err != nil {
		return nil, err
	}
	inBlock := ctx.CometInfo().GetEvidence()
	for i := range inBlock.Len() {
		offences = append(offences, offenceOf(inBlock.Get(i)))
	}
	var repeats int
	type signing struct {
		by handoff.Address
		at int64
	}
	seen := map[signing]bool{}
	for _, offence := range offences {
		news := false
		if one := (signing{types.AddressOf(offence.Address), offence.At.Height}); !seen[one] {
			seen[one], distinct = true, append(distinct, offence)
			if news, err = k.noteAnswered(ctx, offence); err != nil {
				return nil, err
			}
		}
		if !news {
			repeats++
		}
	}
	return distinct, k.noteRepeats(ctx, repeats)
}

func (k *Keeper) noteAnswered(ctx sdk.Context, offence types.Offence) (news bool, _ error) {
	c, err := k.chargeOf(ctx, offence.Address, offence.At.Height)
	if err == nil {
		err = k.reports.Remove(ctx, c)
	}
	if err != nil || hasExpired(ctx, offence.At) { // x/evidence will pass over it, so it must not shield a later offence
		return false, err
	}
	if news, err = k.isNews(ctx, c, offence.At.Height); err != nil {
		return false, err
	}
	return news, k.answered.Set(ctx, c, ctx.BlockHeight()-1)
}

// exportEvidence gives the reports the powers that their sources know, since a new genesis has no record of past scales.
func (k *Keeper) exportEvidence(ctx sdk.Context, genesis *types.GenesisState) (err error) {
	if genesis.EvidenceLimit, err = stored.OrNil(k.evidenceLimit.Get(ctx)); err != nil {
		return err
	}
	return k.reports.Walk(ctx, nil, func(_ charge, offence types.Offence) (stop bool, err error) {
		offence.Power = unscaled(offence.Power, offence.TotalPower, genesis.ActiveSet)
		offence, err = k.withoutOverlap(ctx, offence)
		genesis.Reports = append(genesis.Reports, offence)
		return false, err
	})
}

func (k *Keeper) importEvidence(ctx sdk.Context, genesis types.GenesisState) (err error) {
	if genesis.EvidenceLimit != nil {
		err = k.evidenceLimit.Set(ctx, *genesis.EvidenceLimit)
	}
	for _, offence := range genesis.Reports {
		offence.At.Height = min(offence.At.Height, max(ctx.BlockHeight(), 1)-1) // if heights begin again
		c, unread := k.chargeOf(ctx, offence.Address, offence.At.Height)
		err = errors.Join(err, unread, k.reports.Set(ctx, c, offence))
	}
	if ctx.ExecMode() == sdk.ExecModeFinalize { // an upgrade, and the earlier blocks are this chain's
		return err
	}
	return errors.Join(err, k.firstHeight.Set(ctx, ctx.BlockHeight()))
}
