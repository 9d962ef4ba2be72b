package provider

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	consumerkeeper "github.com/cosmos/interchain-security/v7/x/ccv/consumer/keeper"

	"example.org/changeover/x/changeover/provider/types"
)

// countAbsences has x/slashing count who missed the last commit.
func (k *Keeper) countAbsences(ctx sdk.Context) error {
	for _, vote := range ctx.VoteInfos() {
		if err := k.keepStartHeight(ctx, vote.Validator.Address); err != nil {
			return err
		}
	}
	return slashing.BeginBlocker(ctx, k.downtime)
}

// keepStartHeight undoes what the chain's own staking has done to a provider validator's signing info. Bonding the
// same key there moves the start height to the present, and nobody is reported within a window of that.
func (k *Keeper) keepStartHeight(ctx sdk.Context, address sdk.ConsAddress) error {
	if _, active := k.consumer.GetCCValidator(ctx, address); !active {
		return nil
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

// downtimeReporter stands in for staking when x/slashing finds a validator down.
type downtimeReporter struct {
	*consumerkeeper.Keeper
	provider *Keeper
}

// SlashWithInfractionReason queues a report for the provider, dated by the update
// that is active. The stock consumer dates it from a map that grows by an
// entry every block, and that assumes no update is ever held.
func (r downtimeReporter) SlashWithInfractionReason(
	ctx context.Context, address sdk.ConsAddress, _, power int64, _ math.LegacyDec, infraction stakingtypes.Infraction,
) (math.Int, error) {
	record, err := r.provider.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Stage == types.StageServing })
	if err == nil {
		r.QueueSlashPacket(sdk.UnwrapSDKContext(ctx), abci.Validator{Address: address, Power: power}, record.ActiveValsetUpdateId, infraction)
	}
	return math.ZeroInt(), err
}
