package hub

import (
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"changeover/handoff"
	"changeover/x/changeover/hub/types"
	changeover "changeover/x/changeover/types"
)

var _ changeover.Destination = (*Keeper)(nil)

// Terms is how a plan names a hub.
func (*Keeper) Terms() changeover.Terms { return &types.Terms{} }

// Prepare starts a link to the consumer that the terms name. If an earlier
// plan named it too, that link carries on: the hub gives a consumer one channel, once.
func (k *Keeper) Prepare(ctx sdk.Context, planned changeover.Terms) error {
	terms := *planned.(*types.Terms)
	clientID, err := k.checkConnection(ctx, terms)
	if err != nil {
		return err
	}
	link, err := k.link.Get(ctx)
	if err != nil {
		return err
	}
	if link.Terms.ConsumerId != terms.ConsumerId || link.Terms.ConnectionId != terms.ConnectionId {
		k.consumer.DeleteProviderChannel(ctx)
		return k.link.Set(ctx, types.Link{Terms: terms, ClientId: clientID})
	}
	if link.HijackedBy != "" {
		return changeover.ErrInvalidPlan.Wrapf("consumer %s lost its channel to consumer %s: launch a new one on the hub, and name that",
			terms.ConsumerId, link.HijackedBy)
	}
	link.Terms = terms
	if link.ChannelId != "" {
		k.consumer.SetParams(ctx, withRewards(k.consumer.GetConsumerParams(ctx), terms))
	}
	return k.link.Set(ctx, link)
}

func (k *Keeper) checkConnection(ctx sdk.Context, terms types.Terms) (clientID string, err error) {
	connection, found := k.ibc.ConnectionKeeper.GetConnection(ctx, terms.ConnectionId)
	if !found || connection.State != connectiontypes.OPEN {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open connection", terms.ConnectionId)
	}
	if status := k.ibc.ClientKeeper.GetClientStatus(ctx, connection.ClientId); status != exported.Active {
		return "", changeover.ErrInvalidPlan.Wrapf("the client of the hub, %s, is %s", connection.ClientId, status)
	}
	channel, found := k.ibc.ChannelKeeper.GetChannel(ctx, transfertypes.PortID, terms.TransferChannelId)
	if !found || channel.State != channeltypes.OPEN || !slices.Equal(channel.ConnectionHops, []string{terms.ConnectionId}) {
		return "", changeover.ErrInvalidPlan.Wrapf("%s is not an open transfer channel on %s", terms.TransferChannelId, terms.ConnectionId)
	}
	return connection.ClientId, nil
}

// withRewards takes from the plan what is this chain's to decide, and not the hub's.
func withRewards(params ccv.ConsumerParams, terms types.Terms) ccv.ConsumerParams {
	params.DistributionTransmissionChannel = terms.TransferChannelId
	params.RewardDenoms = terms.RewardDenoms
	return params
}

// Offer is the launch set with every update folded in, once both are proven to be this consumer's.
func (k *Keeper) Offer(ctx sdk.Context) (handoff.Set, error) {
	link, err := k.link.Get(ctx)
	switch {
	case err != nil:
		return nil, err
	case link.ChannelId == "":
		return nil, changeover.ErrNoSetYet.Wrapf("the launch of consumer %s is not proven", link.Terms.ConsumerId)
	case link.HijackedBy != "":
		return nil, changeover.ErrNoSetYet.Wrapf("the hub gave %s to consumer %s", link.ChannelId, link.HijackedBy)
	case !link.ChannelProven:
		return nil, changeover.ErrNoSetYet.Wrapf("%s is not proven to be consumer %s's", link.ChannelId, link.Terms.ConsumerId)
	// A chain must not join a hub that it can no longer hear. One that has joined keeps its last set.
	case k.cutOff(ctx, link) && len(k.consumer.GetAllCCValidator(ctx)) == 0:
		return nil, changeover.ErrNoSetYet.Wrapf("%s is closed, or %s is not active", link.ChannelId, link.ClientId)
	}
	return changeover.SetOf(link.Validators), nil
}

func (k *Keeper) cutOff(ctx sdk.Context, link types.Link) bool {
	return k.consumer.IsChannelClosed(ctx, link.ChannelId) || k.ibc.ClientKeeper.GetClientStatus(ctx, link.ClientId) != exported.Active
}

// Seated keeps the consumer keeper's list of validators in step with CometBFT's.
func (k *Keeper) Seated(ctx sdk.Context, set handoff.Set) error {
	known := handoff.NewSet(changeover.ChangesOf(k.consumer.MustGetCurrentValidatorsAsABCIUpdates(ctx))...)
	k.consumer.ApplyCCValidatorChanges(ctx, changeover.UpdatesOf(known.ChangesTo(set)))

	link, err := k.link.Get(ctx)
	if err != nil {
		return err
	}
	link.SeatedUpdateId = link.UpdateId
	return k.link.Set(ctx, link)
}

// Reckon pays the chain's own stakers, who stay on as its representatives, and
// counts which of the hub's validators missed the last commit.
func (k *Keeper) Reckon(ctx sdk.Context) error {
	if err := k.democracy.AllocateTokens(ctx); err != nil {
		return err
	}
	return slashing.BeginBlocker(ctx, k.downtime)
}

// Judge has nothing to do. The hub punishes only on the evidence itself, which
// the application never sees; a courier takes it there from the block.
func (*Keeper) Judge(sdk.Context) error { return nil }

// EndBlock splits the block's fees, and sends the hub its share and any reports that are due.
func (k *Keeper) EndBlock(ctx sdk.Context) error {
	k.consumer.EndBlockRD(ctx)
	k.consumer.SendPackets(ctx)
	return nil
}
