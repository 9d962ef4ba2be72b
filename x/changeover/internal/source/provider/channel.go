package provider

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	paramtypes "github.com/cosmos/cosmos-sdk/x/params/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"github.com/cosmos/interchain-security/v7/x/ccv/consumer"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

// Channel is the IBC application for [Port].
func (k *Keeper) Channel() porttypes.IBCModule { return channel{k.stockModule(), k} }

func (k *Keeper) stockModule() consumer.AppModule {
	return consumer.NewAppModule(k.consumer, paramtypes.Subspace{})
}

// channel is the stock consumer's, but for its handshake and what its updates
// do. The stock one knows of one channel, and a chain may have one for each consumer.
type channel struct {
	porttypes.IBCModule
	provider *Keeper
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
func (channel) OnChanOpenInit(
	ctx sdk.Context, _ channeltypes.Order, _ []string, _, _ string, _ channeltypes.Counterparty, version string,
) (string, error) {
	if ctx.Value(openedByModule{}) == nil {
		return "", types.ErrNotOurChannel
	}
	return version, nil
}

// OnChanOpenAck learns where the provider wants its rewards. It refuses a channel that has been given up.
func (c channel) OnChanOpenAck(ctx sdk.Context, _, channelID, _, answer string) error {
	record, err := c.provider.recordOn(ctx, channelID)
	if err != nil {
		return err
	}
	if record.Id == 0 {
		return types.ErrNotOurChannel.Wrapf("it has given up %s", channelID)
	}
	var provider ccv.HandshakeMetadata
	if err := provider.Unmarshal([]byte(answer)); err != nil {
		return ccv.ErrInvalidHandshakeMetadata.Wrap(err.Error())
	}
	if provider.Version != ccv.Version {
		return ccv.ErrInvalidVersion.Wrapf("the provider speaks %q, and this chain %q", provider.Version, ccv.Version)
	}
	record.FeePool = provider.ProviderFeePoolAddr
	return c.provider.save(ctx, record)
}

// OnChanCloseInit lets anyone close a channel that has been given up, and nobody a consumer's.
func (c channel) OnChanCloseInit(ctx sdk.Context, _, channelID string) error {
	record, err := c.provider.recordOn(ctx, channelID)
	if err == nil && record.Id != 0 {
		err = types.ErrNotOurChannel.Wrap("nor may anyone else close it")
	}
	return err
}

// OnAcknowledgementPacket keeps a former provider's answer from being taken for that of the present one.
func (c channel) OnAcknowledgementPacket(ctx sdk.Context, version string, packet channeltypes.Packet, ack []byte, relayer sdk.AccAddress) error {
	if !c.provider.reportsOn(ctx, packet.SourceChannel) {
		return nil
	}
	return c.IBCModule.OnAcknowledgementPacket(ctx, version, packet, ack, relayer)
}

// OnRecvPacket folds an update in; the channel's order is the provider's. Any error
// acknowledgement makes the provider drop the consumer, so an update that can be
// read is accepted whatever set it leads to, and the set is judged when used.
func (c channel) OnRecvPacket(ctx sdk.Context, _ string, packet channeltypes.Packet, _ sdk.AccAddress) exported.Acknowledgement {
	var update ccv.ValidatorSetChangePacketData
	if err := ccv.ModuleCdc.UnmarshalJSON(packet.Data, &update); err != nil {
		return channeltypes.NewErrorAcknowledgement(ccv.ErrInvalidPacketData.Wrap(err.Error()))
	}
	if err := c.provider.receive(ctx, packet.DestinationChannel, update); err != nil {
		// The fault is this chain's. A panic fails only the relayer's
		// transaction, and leaves the packet to be delivered again.
		panic(err)
	}
	return channeltypes.NewResultAcknowledgement(ccv.V1Result)
}

func (k *Keeper) receive(ctx sdk.Context, channelID string, update ccv.ValidatorSetChangePacketData) error {
	record, err := k.recordOn(ctx, channelID)
	if err != nil {
		return err
	}
	ignored := record.Id == 0 || record.HijackedBy != "" || record.Stage >= types.StageLeaving
	err = ctx.EventManager().EmitTypedEvent(&types.EventValsetUpdate{ValsetUpdateId: update.ValsetUpdateId, ChannelId: channelID, Ignored: ignored})
	if err != nil || ignored {
		return err
	}
	// The provider has dealt with these validators, so they may be reported again.
	for _, reported := range update.SlashAcks {
		if address, err := ccv.GetConsAddrFromBech32(reported); err == nil && record.Stage == types.StageServing {
			k.consumer.DeleteOutstandingDowntime(ctx, address)
		}
	}
	return k.save(ctx, fold(record, update))
}

// fold applies updates in order, each once. One that was proven to be in the provider's queue arrives again as a packet.
func fold(record types.ConsumerRecord, updates ...ccv.ValidatorSetChangePacketData) types.ConsumerRecord {
	var changes []handoff.Member
	for _, update := range updates {
		if update.ValsetUpdateId > record.ValsetUpdateId {
			changes, record.ValsetUpdateId = append(changes, changeover.ChangesOf(update.ValidatorUpdates)...), update.ValsetUpdateId
		}
	}
	record.Validators = changeover.ValidatorsOf(changeover.SetOf(record.Validators).Apply(changes))
	return record
}
