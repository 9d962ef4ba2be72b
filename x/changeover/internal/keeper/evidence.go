package keeper

import (
	"errors"
	"fmt"
	"time"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/comet"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/types"
)

// offenceKey is the height of the last attempt to punish an offence, its offender, and its own height.
type offenceKey = collections.Triple[int64, []byte, int64]

// handleEvidence deals with the block's offences. It comes after the last commit is counted.
func (k *Keeper) handleEvidence(ctx sdk.Context) error {
	if ctx.CometInfo() == nil {
		return nil
	}
	if err := k.retryPunishment(ctx); err != nil {
		return err
	}
	offences, err := k.gatherOffences(ctx)
	if err != nil {
		return err
	}
	for _, offence := range offences {
		if err := k.convict(ctx, offence); err != nil {
			return err
		}
	}
	return nil
}

// convict is the one way in for an offence, as CometBFT would report it. Its source punishes it, and whatever that does,
// the key is barred for good. An offence is reported only once, so one whose punishment fails is kept and tried again.
func (k *Keeper) convict(ctx sdk.Context, offence types.Offence) error {
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return err
	}
	offence.Power = unscaled(offence.Power, offence.TotalPower, activeSet)
	if offence, err = k.withoutOverlap(ctx, offence); err != nil {
		return err
	}
	failure := k.punish(ctx, offence)
	if failure != nil {
		logger(ctx).Error("misbehaviour could not be punished", "validator", sdk.ConsAddress(offence.Address), "height", offence.At.Height, "err", failure)
	}
	offender := types.AddressOf(offence.Address)
	if !voters.WillSee(ctx, offence.Address) { // or that module announces it, in its own turn
		err = k.payroll.Convict(voters.WithEvidence(ctx, reported{offence}))
	}
	return errors.Join(err, k.bar(ctx, offender), k.tombstone(ctx, offender), k.putOff(ctx, offence, failure))
}

// retryPunishment takes one offence in each block, in turn, since an offender can make any number.
func (k *Keeper) retryPunishment(ctx sdk.Context) error {
	var key offenceKey
	var next *types.Offence
	err := k.unpunished.Walk(ctx, nil, func(first offenceKey, offence types.Offence) (stop bool, _ error) {
		key, next = first, &offence
		return true, nil
	})
	if err != nil || next == nil {
		return err
	}
	if err := k.unpunished.Remove(ctx, key); err != nil {
		return err
	}
	if hasExpired(ctx, next.At) {
		logger(ctx).Error("the evidence of misbehaviour has expired unpunished", "validator", sdk.ConsAddress(next.Address), "height", next.At.Height)
		return nil
	}
	return k.putOff(ctx, *next, k.punish(ctx, *next))
}

// putOff keeps an offence after a failure, unless its stake has gone for good. Whoever registers that key next is not the offender.
func (k *Keeper) putOff(ctx sdk.Context, offence types.Offence, failure error) error {
	if failure == nil || errors.Is(failure, stakingtypes.ErrNoValidatorFound) {
		return nil
	}
	return k.keepOffence(ctx, offence)
}

func (k *Keeper) keepOffence(ctx sdk.Context, offence types.Offence) error {
	return k.unpunished.Set(ctx, collections.Join3(ctx.BlockHeight(), offence.Address, offence.At.Height), offence)
}

// punish goes by the height of an offence and not by its key, which may be in both sets.
// So what old keys signed is paid for by the old stake, however late it comes out.
//
// A failure changes nothing, and must not fail the block. The stock module fails on a validator that staking
// has forgotten, which whoever holds its key can cause. And this release may lack a source that the chain has left.
func (k *Keeper) punish(ctx sdk.Context, offence types.Offence) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // as x/evidence does, on a key that has no signing info
			err = fmt.Errorf("panic: %v", thrown)
		}
	}()
	history, err := k.historySince(ctx, offence.At.Height)
	if err != nil {
		return err
	}
	source, err := k.sourceNamed(ctx, offence.Source, offence.At.Height)
	if err != nil {
		return err
	}
	if offence.At.Height, err = k.stakedAs(ctx, history, offence.At.Height); err != nil {
		return err
	}
	if staked, isStaked := source.(types.Staked); isStaked && len(history) > 0 {
		liable, err := staked.LiablePower(ctx, offence.Address, reported{offence}.Height())
		if err != nil {
			return err
		}
		offence.Power = min(offence.Power, liable)
	}
	trial, keep := voters.WithEvidence(ctx, reported{offence}).CacheContext()
	if err = source.HandleEvidence(trial); err == nil {
		keep()
	}
	return err
}

func offenceOf(e comet.Evidence) types.Offence {
	return types.Offence{
		Type: int32(e.Type()), Address: e.Validator().Address(), Power: e.Validator().Power(), TotalPower: e.TotalVotingPower(),
		At: types.BlockInfo{Height: e.Height(), Time: e.Time()},
	}
}

// reported is an offence as modules are shown it, and its validator too.
type reported struct{ offence types.Offence }

func (r reported) Type() comet.MisbehaviorType { return comet.MisbehaviorType(r.offence.Type) }
func (r reported) Validator() comet.Validator  { return r }
func (r reported) Address() []byte             { return r.offence.Address }
func (r reported) Power() int64                { return r.offence.Power }
func (r reported) Height() int64               { return max(r.offence.At.Height, 1) } // x/evidence would not import its record of a height from before genesis
func (r reported) Time() time.Time             { return r.offence.At.Time }
func (r reported) TotalVotingPower() int64     { return r.offence.TotalPower }
