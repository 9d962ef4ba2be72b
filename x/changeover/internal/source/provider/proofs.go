package provider

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

var _ types.MsgServer = (*Keeper)(nil)

// ProveLaunch takes the launch set from the provider's own state, and opens the provider channel.
func (k *Keeper) ProveLaunch(goCtx context.Context, msg *types.MsgProveLaunch) (*types.MsgProveLaunchResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	record, err := k.latestRecord(ctx)
	switch {
	case err != nil:
		return nil, err
	case record.ClientId == "":
		return nil, types.ErrOutOfTurn.Wrap("no plan names a provider")
	case record.ChannelId != "":
		return nil, types.ErrOutOfTurn.Wrap("the launch is already proven")
	}
	if err := k.verify(ctx, record, types.LaunchKey(record.Terms.ConsumerId), msg.Genesis); err != nil {
		return nil, err
	}
	set, params, err := readLaunch(ctx, record.Terms, msg.Genesis.Value)
	if err != nil {
		return nil, err
	}

	if record.ConsumerParams, err = params.Marshal(); err != nil {
		return nil, err
	}
	record.Validators = changeover.ValidatorsOf(set)
	if record.ChannelId, err = k.openChannel(ctx, record.Terms.ConnectionId); err != nil {
		return nil, err
	}
	if err := k.save(ctx, record); err != nil {
		return nil, err
	}
	return &types.MsgProveLaunchResponse{ChannelId: record.ChannelId},
		ctx.EventManager().EmitTypedEvent(&types.EventLaunchProven{ConsumerId: record.Terms.ConsumerId, ChannelId: record.ChannelId})
}

// readLaunch trusts nothing in a proven genesis but that the provider wrote it:
// whoever registered the consumer chose much of it.
func readLaunch(ctx sdk.Context, terms types.Terms, proven []byte) (handoff.Set, ccv.Params, error) {
	var genesis ccv.Launch
	if err := genesis.Unmarshal(proven); err != nil {
		return nil, genesis.Params, types.ErrInvalidLaunch.Wrap(err.Error())
	}
	params := withRewards(genesis.Params, terms)
	if genesis.ConnectionId != terms.ConnectionId {
		return nil, params, types.ErrInvalidLaunch.Wrapf("it is launched on this chain's connection %q, and the plan names %q",
			genesis.ConnectionId, terms.ConnectionId)
	}
	if err := params.Validate(); err != nil {
		return nil, params, types.ErrInvalidLaunch.Wrap(err.Error())
	}
	set := handoff.NewSet(changeover.ChangesOf(genesis.Provider.InitialValSet)...)
	return set, params, changeover.CheckSet(ctx, set)
}

// ProveChannel makes the updates on the provider channel count.
func (k *Keeper) ProveChannel(goCtx context.Context, msg *types.MsgProveChannel) (*types.MsgProveChannelResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	record, owner, err := k.verifyMapping(ctx, msg.Mapping)
	if err != nil {
		return nil, err
	}
	if owner != record.Terms.ConsumerId {
		return nil, types.ErrForeignChannel.Wrapf("%s serves consumer %s, and the plan names %s", record.ChannelId, owner, record.Terms.ConsumerId)
	}
	record.ChannelProven = true
	if err := k.save(ctx, record); err != nil {
		return nil, err
	}
	return &types.MsgProveChannelResponse{},
		ctx.EventManager().EmitTypedEvent(&types.EventChannelProven{ConsumerId: owner, ChannelId: record.ChannelId})
}

// ReportHijack gives up a channel that the provider has handed to another consumer.
// The handshake names no consumer, so anyone who launches one on the same
// connection before it ends can bring that about.
func (k *Keeper) ReportHijack(goCtx context.Context, msg *types.MsgReportHijack) (*types.MsgReportHijackResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	record, owner, err := k.verifyMapping(ctx, msg.Mapping)
	if err != nil {
		return nil, err
	}
	if owner == record.Terms.ConsumerId {
		return nil, types.ErrNoHijack.Wrap(record.ChannelId)
	}
	record.HijackedBy, record.Validators, record.ValsetUpdateId = owner, nil, 0
	hijack := types.Hijack{
		ChannelId: record.ChannelId, PlannedConsumerId: record.Terms.ConsumerId, ActualConsumerId: owner, Height: ctx.BlockHeight(),
	}
	if err := k.hijacks.Set(ctx, hijack.ChannelId, hijack); err != nil {
		return nil, err
	}
	if err := k.save(ctx, record); err != nil {
		return nil, err
	}
	return &types.MsgReportHijackResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventHijacked{Hijack: hijack})
}

// ReportStopped records that the provider has stopped a consumer. The provider merely falls
// silent then, and closes the channel only when it is too late to punish anyone.
func (k *Keeper) ReportStopped(goCtx context.Context, msg *types.MsgReportStopped) (*types.MsgReportStoppedResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	record, err := k.recordWhere(ctx, func(record types.ConsumerRecord) bool { return record.Id == msg.RecordId && !record.Stopped })
	switch {
	case err != nil:
		return nil, err
	case record.Id == 0:
		return nil, types.ErrOutOfTurn.Wrapf("there is no consumer %d, or it is already known to be dropped", msg.RecordId)
	case !types.IsStopped(msg.Phase.Value):
		return nil, types.ErrNotStopped
	}
	if err := k.verify(ctx, record, types.PhaseKey(record.Terms.ConsumerId), msg.Phase); err != nil {
		return nil, err
	}
	record.Stopped = true
	if err := k.save(ctx, record); err != nil {
		return nil, err
	}
	return &types.MsgReportStoppedResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventConsumerStopped{ConsumerId: record.Terms.ConsumerId})
}

// verifyMapping says which consumer the provider gave the provider channel to.
func (k *Keeper) verifyMapping(ctx sdk.Context, mapping types.ProvenValue) (record types.ConsumerRecord, owner string, err error) {
	if record, err = k.latestRecord(ctx); err != nil {
		return record, "", err
	}
	channel, found := k.ibc.ChannelKeeper.GetChannel(ctx, Port, record.ChannelId)
	switch {
	case !found || channel.State != channeltypes.OPEN:
		return record, "", types.ErrOutOfTurn.Wrap("the provider channel is not open")
	case record.ChannelProven || record.HijackedBy != "":
		return record, "", types.ErrOutOfTurn.Wrapf("the consumer of %s is already proven", record.ChannelId)
	}
	return record, string(mapping.Value), k.verify(ctx, record, types.MappingKey(channel.Counterparty.ChannelId), mapping)
}

// verify checks a value in the store of the provider's ICS module.
func (k *Keeper) verify(ctx sdk.Context, record types.ConsumerRecord, key []byte, entry types.ProvenValue) error {
	return k.verifyIn(ctx, record, types.ProviderStore, key, entry)
}

func (k *Keeper) verifyIn(ctx sdk.Context, record types.ConsumerRecord, store string, key []byte, entry types.ProvenValue) error {
	height, path := k.providerHeight(ctx, record, entry.ProofHeight), commitmenttypes.NewMerklePath([]byte(store), key)
	if err := k.ibc.ClientKeeper.VerifyMembership(ctx, record.ClientId, height, 0, 0, entry.Proof, path, entry.Value); err != nil {
		return types.ErrFalseProof.Wrap(err.Error())
	}
	return nil
}

func (k *Keeper) providerHeight(ctx sdk.Context, record types.ConsumerRecord, height uint64) clienttypes.Height {
	return clienttypes.NewHeight(k.ibc.ClientKeeper.GetClientLatestHeight(ctx, record.ClientId).RevisionNumber, height)
}
