package provider

import (
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	changeover "example.org/changeover/x/changeover/types"
)

var (
	_ changeover.SigningInfoKeeper = (*Keeper)(nil)
	_ changeover.Migrator          = (*Keeper)(nil)
)

// CountedBySlashing keeps the module from counting too. The count that decides who is reported is shown as x/slashing's, as on any consumer.
func (source) CountedBySlashing() bool { return true }

// ShowSigningInfos shows that count.
func (k *Keeper) ShowSigningInfos(ctx sdk.Context, only sdk.ConsAddress, inPower bool) error {
	return k.downtime.Show(ctx, only, inPower)
}

// countAbsences queues a report of each validator that has missed too many blocks. One whose report is outstanding is not counted.
func (k *Keeper) countAbsences(ctx sdk.Context) error {
	params, err := k.slashing.GetParams(ctx)
	if err != nil {
		return err
	}
	for _, vote := range ctx.VoteInfos() {
		reported, err := k.consumer.reported.Has(ctx, vote.Validator.Address)
		if err != nil {
			return err
		} else if reported {
			continue
		}
		down, err := k.downtime.Count(ctx, params, vote)
		if err == nil && down {
			err = k.reportDowntime(ctx, vote.Validator)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reportDowntime dates its report by the update that is active.
func (k *Keeper) reportDowntime(ctx sdk.Context, validator abci.Validator) error {
	record, err := k.servingRecord(ctx)
	if err != nil {
		return err
	}
	return k.queueReport(ctx, ccv.Report{Validator: validator, ValsetUpdateId: record.ActiveValsetUpdateId, Infraction: stakingtypes.Infraction_INFRACTION_DOWNTIME})
}

// MigrateFrom4 moves the count out of x/slashing's store, where that version kept it.
func (k *Keeper) MigrateFrom4(ctx sdk.Context) error {
	listed, listedErr := k.listed(ctx)
	record, err := k.servingRecord(ctx)
	if err = errors.Join(err, listedErr); err != nil {
		return err
	}
	for _, m := range handoff.NewSet(changeover.ChangesOf(listed)...).Apply(changeover.SetOf(record.Validators)) {
		err = errors.Join(err, k.downtime.Adopt(ctx, m.Address))
	}
	return errors.Join(err, k.startHeights.Clear(ctx, nil))
}
