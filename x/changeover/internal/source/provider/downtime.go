package provider

import (
	"context"
	"errors"
	"slices"

	"cosmossdk.io/collections"
	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/x/changeover/provider/ccv"
)

// CountedBySlashing is so, as on any consumer: that count decides who is reported to the provider.
func (source) CountedBySlashing() bool { return true }

// countAbsences has x/slashing count who missed the last commit.
func (k *Keeper) countAbsences(ctx sdk.Context) error {
	for _, vote := range ctx.VoteInfos() {
		if err := k.keepStartHeight(ctx, vote.Validator.Address); err != nil {
			return err
		}
	}
	return slashing.BeginBlocker(ctx, k.downtime)
}

// forgetAbsences is for when a provider comes to power or loses it. Staking counts in the same records, and neither may punish what was missed under the other.
func (k *Keeper) forgetAbsences(ctx sdk.Context) error {
	var absent []sdk.ConsAddress
	err := k.downtime.IterateValidatorSigningInfos(ctx, func(address sdk.ConsAddress, info slashingtypes.ValidatorSigningInfo) (stop bool) {
		if info.MissedBlocksCounter > 0 {
			absent = append(absent, slices.Clone(address))
		}
		return false
	})
	for _, address := range absent {
		info, unread := k.downtime.GetValidatorSigningInfo(ctx, address)
		info.MissedBlocksCounter = 0
		err = errors.Join(err, unread, k.downtime.DeleteMissedBlockBitmap(ctx, address), k.downtime.SetValidatorSigningInfo(ctx, address, info))
	}
	return err
}

// keepStartHeight undoes what the chain's own staking has done to a provider validator's signing info. Bonding the
// same key there moves the start height to the present, and nobody is reported within a window of that.
func (k *Keeper) keepStartHeight(ctx sdk.Context, address sdk.ConsAddress) error {
	if active, err := k.consumer.validators.Has(ctx, address); err != nil || !active {
		return err
	}
	info, err := k.downtime.GetValidatorSigningInfo(ctx, address)
	if err != nil {
		return err
	}
	start, err := k.startHeights.Get(ctx, address)
	if errors.Is(err, collections.ErrNotFound) {
		return k.startHeights.Set(ctx, address, info.StartHeight)
	}
	if err != nil || info.StartHeight == start {
		return err
	}
	info.StartHeight = start
	return k.downtime.SetValidatorSigningInfo(ctx, address, info)
}

// downtimeReporter stands in for staking in the four calls by which x/slashing counts absences and punishes them.
type downtimeReporter struct {
	slashingtypes.StakingKeeper
	provider *Keeper
}

func (r downtimeReporter) IsValidatorJailed(ctx context.Context, address sdk.ConsAddress) (bool, error) {
	return r.provider.consumer.reported.Has(ctx, address)
}

// ValidatorByConsAddr is asked only whether the validator exists, and is not jailed.
func (downtimeReporter) ValidatorByConsAddr(context.Context, sdk.ConsAddress) (stakingtypes.ValidatorI, error) {
	return stakingtypes.Validator{}, nil
}

// SlashWithInfractionReason queues a report for the provider, dated by the update that is active.
func (r downtimeReporter) SlashWithInfractionReason(
	ctx context.Context, address sdk.ConsAddress, _, power int64, _ math.LegacyDec, infraction stakingtypes.Infraction,
) (math.Int, error) {
	record, err := r.provider.servingRecord(ctx)
	if err == nil {
		err = r.provider.queueReport(sdk.UnwrapSDKContext(ctx),
			ccv.Report{Validator: abci.Validator{Address: address, Power: power}, ValsetUpdateId: record.ActiveValsetUpdateId, Infraction: infraction})
	}
	return math.ZeroInt(), err
}

// Jail is left to the provider.
func (downtimeReporter) Jail(context.Context, sdk.ConsAddress) error { return nil }
