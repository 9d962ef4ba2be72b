package keeper

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// bar puts a convicted key on record, so that a block can look up the keys that concern it. Whoever can bond a coin can add to the offenders.
func (k *Keeper) bar(ctx sdk.Context, offender handoff.Address) error {
	err := k.payroll.Bar(ctx, offender)
	for _, kind := range k.sourceKinds {
		if barrer, bars := kind.(types.Barrer); bars {
			err = errors.Join(err, barrer.Bar(ctx, offender))
		}
	}
	return err
}

// barConvicted makes those records from x/evidence's and the payroll's, for a genesis file, and as a step to version 5.
func (k *Keeper) barConvicted(ctx sdk.Context) error {
	convicted, err := k.payroll.Convicted(ctx)
	for _, offender := range convicted.Sorted() {
		err = errors.Join(err, k.bar(ctx, offender))
	}
	return err
}

// Barred picks the convicted from a set that staking would offer. Until there is a plan, staking's own verdicts are all that count.
func (k *Keeper) Barred(ctx sdk.Context, set handoff.Set) (handoff.AddressSet, error) {
	if planned, err := k.changeovers.Has(ctx, 1); err != nil || !planned {
		return nil, err
	}
	return k.payroll.ConvictedAmong(ctx, set.Addresses())
}
