package hub

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/hub/types"
	changeover "example.org/changeover/x/changeover/types"
)

var _ types.MsgServer = (*Keeper)(nil)

// ProveLaunch takes the launch set from the hub's own state, and opens the provider channel.
func (k *Keeper) ProveLaunch(goCtx context.Context, msg *types.MsgProveLaunch) (*types.MsgProveLaunchResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	link, err := k.latestLink(ctx)
	switch {
	case err != nil:
		return nil, err
	case link.ClientId == "":
		return nil, types.ErrOutOfTurn.Wrap("no plan names a hub")
	case link.ChannelId != "":
		return nil, types.ErrOutOfTurn.Wrap("the launch is already proven")
	}
	if err := k.verify(ctx, link, types.LaunchKey(link.Terms.ConsumerId), msg.Genesis); err != nil {
		return nil, err
	}
	set, params, err := readLaunch(ctx, link.Terms, msg.Genesis.Value)
	if err != nil {
		return nil, err
	}

	if link.ConsumerParams, err = params.Marshal(); err != nil {
		return nil, err
	}
	link.Validators = changeover.ValidatorsOf(set)
	if link.ChannelId, err = k.openChannel(ctx, link.Terms.ConnectionId); err != nil {
		return nil, err
	}
	if err := k.save(ctx, link); err != nil {
		return nil, err
	}
	return &types.MsgProveLaunchResponse{ChannelId: link.ChannelId},
		ctx.EventManager().EmitTypedEvent(&types.EventLaunchProven{ConsumerId: link.Terms.ConsumerId, ChannelId: link.ChannelId})
}

// readLaunch trusts nothing in a proven genesis but that the hub wrote it:
// whoever registered the consumer chose much of it.
func readLaunch(ctx sdk.Context, terms types.Terms, proven []byte) (handoff.Set, ccv.ConsumerParams, error) {
	var genesis ccv.ConsumerGenesisState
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
	link, owner, err := k.verifyMapping(ctx, msg.Mapping)
	if err != nil {
		return nil, err
	}
	if owner != link.Terms.ConsumerId {
		return nil, types.ErrForeignChannel.Wrapf("%s serves consumer %s, and the plan names %s", link.ChannelId, owner, link.Terms.ConsumerId)
	}
	link.ChannelProven = true
	if err := k.save(ctx, link); err != nil {
		return nil, err
	}
	return &types.MsgProveChannelResponse{},
		ctx.EventManager().EmitTypedEvent(&types.EventChannelProven{ConsumerId: owner, ChannelId: link.ChannelId})
}

// ReportHijack gives up a channel that the hub has handed to another consumer.
// The handshake names no consumer, so anyone who launches one on the same
// connection before it ends can bring that about.
func (k *Keeper) ReportHijack(goCtx context.Context, msg *types.MsgReportHijack) (*types.MsgReportHijackResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	link, owner, err := k.verifyMapping(ctx, msg.Mapping)
	if err != nil {
		return nil, err
	}
	if owner == link.Terms.ConsumerId {
		return nil, types.ErrNoHijack.Wrap(link.ChannelId)
	}
	link.HijackedBy, link.Validators, link.UpdateId = owner, nil, 0
	hijack := types.Hijack{
		ChannelId: link.ChannelId, PlannedConsumerId: link.Terms.ConsumerId, ActualConsumerId: owner, Height: ctx.BlockHeight(),
	}
	if err := k.hijacks.Set(ctx, hijack.ChannelId, hijack); err != nil {
		return nil, err
	}
	if err := k.save(ctx, link); err != nil {
		return nil, err
	}
	return &types.MsgReportHijackResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventHijacked{Hijack: hijack})
}

// ReportDrop records that the hub has stopped a consumer. The hub merely falls
// silent then, and closes the channel only when it is too late to punish anyone.
func (k *Keeper) ReportDrop(goCtx context.Context, msg *types.MsgReportDrop) (*types.MsgReportDropResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	link, err := k.linkWhere(ctx, func(link types.Link) bool { return link.Id == msg.LinkId && !link.Dropped })
	switch {
	case err != nil:
		return nil, err
	case link.Id == 0:
		return nil, types.ErrOutOfTurn.Wrapf("there is no link %d, or it is already known to be dropped", msg.LinkId)
	case !types.IsStopped(msg.Phase.Value):
		return nil, types.ErrNotDropped
	}
	if err := k.verify(ctx, link, types.PhaseKey(link.Terms.ConsumerId), msg.Phase); err != nil {
		return nil, err
	}
	link.Dropped = true
	if err := k.save(ctx, link); err != nil {
		return nil, err
	}
	return &types.MsgReportDropResponse{}, ctx.EventManager().EmitTypedEvent(&types.EventDropped{ConsumerId: link.Terms.ConsumerId})
}

// verifyMapping says which consumer the hub gave the provider channel to.
func (k *Keeper) verifyMapping(ctx sdk.Context, mapping types.Entry) (link types.Link, owner string, err error) {
	if link, err = k.latestLink(ctx); err != nil {
		return link, "", err
	}
	channel, found := k.ibc.ChannelKeeper.GetChannel(ctx, Port, link.ChannelId)
	switch {
	case !found || channel.State != channeltypes.OPEN:
		return link, "", types.ErrOutOfTurn.Wrap("the provider channel is not open")
	case link.ChannelProven || link.HijackedBy != "":
		return link, "", types.ErrOutOfTurn.Wrapf("the consumer of %s is already proven", link.ChannelId)
	}
	return link, string(mapping.Value), k.verify(ctx, link, types.MappingKey(channel.Counterparty.ChannelId), mapping)
}

// verify checks an entry of the hub's provider store.
func (k *Keeper) verify(ctx sdk.Context, link types.Link, key []byte, entry types.Entry) error {
	return k.verifyIn(ctx, link, types.HubStore, key, entry)
}

func (k *Keeper) verifyIn(ctx sdk.Context, link types.Link, store string, key []byte, entry types.Entry) error {
	height, path := k.hubHeight(ctx, link, entry.ProofHeight), commitmenttypes.NewMerklePath([]byte(store), key)
	if err := k.ibc.ClientKeeper.VerifyMembership(ctx, link.ClientId, height, 0, 0, entry.Proof, path, entry.Value); err != nil {
		return types.ErrFalseProof.Wrap(err.Error())
	}
	return nil
}

func (k *Keeper) hubHeight(ctx sdk.Context, link types.Link, height uint64) clienttypes.Height {
	return clienttypes.NewHeight(k.ibc.ClientKeeper.GetClientLatestHeight(ctx, link.ClientId).RevisionNumber, height)
}
