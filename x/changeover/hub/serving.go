package hub

import (
	"reflect"

	sdk "github.com/cosmos/cosmos-sdk/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/hub/types"
	changeover "example.org/changeover/x/changeover/types"
)

// serve splits the block's fees, and sends the hub its share and any reports that are due.
func (k *Keeper) serve(ctx sdk.Context, link types.Link, terms types.Terms) (err error) {
	switch {
	case link.Stage == types.StageJoining:
		err = k.beginServing(ctx, link)
	case !reflect.DeepEqual(link.Terms, terms):
		link.Terms = terms
		k.consumer.SetParams(ctx, withRewards(k.consumer.GetConsumerParams(ctx), terms))
		err = k.save(ctx, link)
	}
	if err != nil {
		return err
	}
	if err := k.splitFees(ctx); err != nil {
		return err
	}
	k.sendReports(ctx, link)
	return nil
}

// beginServing gives a link the consumer keeper, which has room for one.
func (k *Keeper) beginServing(ctx sdk.Context, link types.Link) error {
	var params ccv.ConsumerParams
	if err := params.Unmarshal(link.ConsumerParams); err != nil {
		return err
	}
	params.ProviderFeePoolAddrStr = link.FeePool
	k.forgetReports(ctx)
	k.consumer.SetParams(ctx, withRewards(params, link.Terms))
	k.consumer.SetPort(ctx, Port)
	k.consumer.SetProviderClientID(ctx, link.ClientId)
	k.consumer.SetProviderChannel(ctx, link.ChannelId)
	return k.enter(ctx, link, types.StageServing)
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
func (k *Keeper) sendReports(ctx sdk.Context, link types.Link) (pending bool) {
	if !k.reportsOn(ctx, link.ChannelId) || k.consumer.IsChannelClosed(ctx, link.ChannelId) {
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
