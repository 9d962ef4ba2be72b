package hub

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	paramtypes "github.com/cosmos/cosmos-sdk/x/params/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"github.com/cosmos/interchain-security/v7/x/ccv/consumer"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"changeover/x/changeover/hub/types"
	changeover "changeover/x/changeover/types"
)

// Channel is the IBC application for [Port].
func (k *Keeper) Channel() porttypes.IBCModule { return channel{k.stockModule(), k} }

func (k *Keeper) stockModule() consumer.AppModule {
	return consumer.NewAppModule(k.consumer, paramtypes.Subspace{})
}

// channel is the stock consumer's, but for who may open it and what its updates do.
type channel struct {
	porttypes.IBCModule
	hub *Keeper
}

// openedByModule marks a context that no transaction can produce.
type openedByModule struct{}

func (k *Keeper) openChannel(ctx sdk.Context, connectionID string) (channelID string, err error) {
	opened, err := k.ibc.ChannelOpenInit(ctx.WithValue(openedByModule{}, true), channeltypes.NewMsgChannelOpenInit(
		Port, ccv.Version, channeltypes.ORDERED, []string{connectionID}, ccv.ProviderPortID, ""))
	if err != nil {
		return "", err
	}
	return opened.ChannelId, nil
}

// OnChanOpenInit refuses everyone but the module. A stranger with a channel of
// their own could otherwise deliver the first update, and so supply the set.
func (c channel) OnChanOpenInit(
	ctx sdk.Context, order channeltypes.Order, hops []string, portID, channelID string,
	counterparty channeltypes.Counterparty, version string,
) (string, error) {
	if ctx.Value(openedByModule{}) == nil {
		return "", types.ErrNotOurChannel
	}
	return c.IBCModule.OnChanOpenInit(ctx, order, hops, portID, channelID, counterparty, version)
}

// OnChanOpenAck refuses a channel that was opened for an earlier plan.
func (c channel) OnChanOpenAck(ctx sdk.Context, portID, channelID, hubChannelID, version string) error {
	link, err := c.hub.link.Get(ctx)
	if err != nil {
		return err
	}
	if channelID != link.ChannelId {
		return types.ErrNotOurChannel.Wrapf("it has given up %s", channelID)
	}
	return c.IBCModule.OnChanOpenAck(ctx, portID, channelID, hubChannelID, version)
}

// OnRecvPacket folds an update in; the channel's order is the hub's. Any error
// acknowledgement makes the hub drop the consumer, so an update that can be
// read is accepted whatever set it leads to, and the set is judged when used.
func (c channel) OnRecvPacket(ctx sdk.Context, _ string, packet channeltypes.Packet, _ sdk.AccAddress) exported.Acknowledgement {
	var update ccv.ValidatorSetChangePacketData
	if err := ccv.ModuleCdc.UnmarshalJSON(packet.Data, &update); err != nil {
		return channeltypes.NewErrorAcknowledgement(ccv.ErrInvalidPacketData.Wrap(err.Error()))
	}
	if err := c.hub.receive(ctx, packet.DestinationChannel, update); err != nil {
		// The fault is this chain's. A panic fails only the relayer's
		// transaction, and leaves the packet to be delivered again.
		panic(err)
	}
	return channeltypes.NewResultAcknowledgement(ccv.V1Result)
}

func (k *Keeper) receive(ctx sdk.Context, channelID string, update ccv.ValidatorSetChangePacketData) error {
	link, err := k.link.Get(ctx)
	if err != nil {
		return err
	}
	ignored := channelID != link.ChannelId || link.HijackedBy != ""
	err = ctx.EventManager().EmitTypedEvent(&types.EventUpdate{UpdateId: update.ValsetUpdateId, ChannelId: channelID, Ignored: ignored})
	if err != nil || ignored {
		return err
	}
	// The hub has dealt with these validators, so they may be reported again.
	for _, reported := range update.SlashAcks {
		if address, err := ccv.GetConsAddrFromBech32(reported); err == nil {
			k.consumer.DeleteOutstandingDowntime(ctx, address)
		}
	}
	set := changeover.SetOf(link.Validators).Apply(changeover.ChangesOf(update.ValidatorUpdates))
	link.Validators, link.UpdateId = changeover.ValidatorsOf(set), update.ValsetUpdateId
	return k.link.Set(ctx, link)
}
