package provider

import (
	"reflect"

	sdk "github.com/cosmos/cosmos-sdk/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

// serve splits the block's fees, and sends the provider its share and any reports that are due.
func (k *Keeper) serve(ctx sdk.Context, record types.ConsumerRecord, terms types.Terms) (err error) {
	switch {
	case record.Stage == types.StageJoining:
		err = k.beginServing(ctx, record)
	case !reflect.DeepEqual(record.Terms, terms):
		record.Terms = terms
		k.consumer.SetParams(ctx, withRewards(k.consumer.GetConsumerParams(ctx), terms))
		err = k.save(ctx, record)
	}
	if err != nil {
		return err
	}
	if err := k.splitFees(ctx); err != nil {
		return err
	}
	k.sendReports(ctx, record)
	return nil
}

// beginServing gives a consumer the consumer keeper, which has room for one.
func (k *Keeper) beginServing(ctx sdk.Context, record types.ConsumerRecord) error {
	var params ccv.ConsumerParams
	if err := params.Unmarshal(record.ConsumerParams); err != nil {
		return err
	}
	params.ProviderFeePoolAddrStr = record.FeePool
	k.forgetReports(ctx)
	k.consumer.SetParams(ctx, withRewards(params, record.Terms))
	k.consumer.SetPort(ctx, Port)
	k.consumer.SetProviderClientID(ctx, record.ClientId)
	k.consumer.SetProviderChannel(ctx, record.ChannelId)
	return k.enter(ctx, record, types.StageServing)
}

// listValidators keeps the consumer keeper's list of validators in step with CometBFT's.
func (k *Keeper) listValidators(ctx sdk.Context, set handoff.Set) error {
	known := handoff.NewSet(changeover.ChangesOf(k.consumer.MustGetCurrentValidatorsAsABCIUpdates(ctx))...)
	changes := known.ChangesTo(set)
	k.consumer.ApplyCCValidatorChanges(ctx, changeover.UpdatesOf(changes))
	for _, change := range changes {
		if change.Power == 0 {
			if err := k.startHeights.Remove(ctx, change.Address[:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportsOn says whether the consumer keeper's queue of downtime reports is for that channel.
func (k *Keeper) reportsOn(ctx sdk.Context, channelID string) bool {
	current, _ := k.consumer.GetProviderChannel(ctx)
	return current == channelID
}

// sendReports says whether any are still on their way.
func (k *Keeper) sendReports(ctx sdk.Context, record types.ConsumerRecord) (pending bool) {
	if !k.reportsOn(ctx, record.ChannelId) || k.consumer.IsChannelClosed(ctx, record.ChannelId) {
		return false
	}
	k.consumer.SendPackets(ctx)
	return len(k.consumer.GetPendingPackets(ctx)) > 0
}

func (k *Keeper) forgetReports(ctx sdk.Context) {
	k.consumer.DeleteAllPendingDataPackets(ctx)
	k.consumer.ClearSlashRecord(ctx)
	for _, reported := range k.consumer.GetAllOutstandingDowntimes(ctx) {
		if address, err := ccv.GetConsAddrFromBech32(reported.ValidatorConsensusAddress); err == nil {
			k.consumer.DeleteOutstandingDowntime(ctx, address)
		}
	}
}
