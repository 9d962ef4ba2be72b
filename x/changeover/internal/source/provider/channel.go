package provider

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
	changeover "example.org/changeover/x/changeover/types"
)

// Channel is the IBC application for [Port].
func (k *Keeper) Channel() porttypes.IBCModule { return channel{k} }

// channel serves every provider channel: a chain may have one for each consumer.
type channel struct{ provider *Keeper }

// SetICS4Wrapper is for ibc-go v11, and for middleware, of which this route has none.
func (channel) SetICS4Wrapper(porttypes.ICS4Wrapper) {}

func (k *Keeper) isClosed(ctx sdk.Context, channelID string) bool {
	end, found := k.ibc.ChannelKeeper.GetChannel(ctx, Port, channelID)
	return !found || end.State == channeltypes.CLOSED
}

// openedByModule marks a context that no transaction can produce.
type openedByModule struct{}

func (k *Keeper) openChannel(ctx sdk.Context, connectionID string) (channelID string, err error) {
	opened, err := k.ibc.ChannelOpenInit(ctx.WithValue(openedByModule{}, true), channeltypes.NewMsgChannelOpenInit(
		Port, ccv.Version, channeltypes.ORDERED, []string{connectionID}, ccv.ProviderPort, ""))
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

func (channel) OnChanOpenTry(sdk.Context, channeltypes.Order, []string, string, string, channeltypes.Counterparty, string) (string, error) {
	return "", types.ErrNotOurChannel
}

func (channel) OnChanOpenConfirm(sdk.Context, string, string) error { return types.ErrNotOurChannel }

func (channel) OnChanCloseConfirm(sdk.Context, string, string) error { return nil }

// OnTimeoutPacket has nothing to do: IBC closes the channel, which raises the alarm.
func (channel) OnTimeoutPacket(sdk.Context, string, channeltypes.Packet, sdk.AccAddress) error {
	return nil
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
	var provider ccv.Handshake
	if err := provider.Unmarshal([]byte(answer)); err != nil {
		return types.ErrProtocol.Wrap(err.Error())
	}
	if provider.Version != ccv.Version {
		return types.ErrProtocol.Wrapf("the provider speaks %q, and this chain %q", provider.Version, ccv.Version)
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
func (c channel) OnAcknowledgementPacket(ctx sdk.Context, _ string, packet channeltypes.Packet, answer []byte, _ sdk.AccAddress) error {
	if ours, err := c.provider.reportsOn(ctx, packet.SourceChannel); err != nil || !ours {
		return err
	}
	var ack channeltypes.Acknowledgement
	if err := c.provider.codec.UnmarshalJSON(answer, &ack); err != nil {
		return types.ErrProtocol.Wrap(err.Error())
	}
	return c.provider.answered(ctx, packet, ack)
}

// OnRecvPacket folds an update in; the channel's order is the provider's. Any error
// acknowledgement makes the provider drop the consumer, so an update that can be
// read is accepted whatever set it leads to, and the set is judged when used.
func (c channel) OnRecvPacket(ctx sdk.Context, _ string, packet channeltypes.Packet, _ sdk.AccAddress) exported.Acknowledgement {
	var update ccv.Update
	if err := c.provider.codec.UnmarshalJSON(packet.Data, &update); err != nil {
		return channeltypes.NewErrorAcknowledgement(types.ErrProtocol.Wrap(err.Error()))
	}
	if err := c.provider.receive(ctx, packet.DestinationChannel, update); err != nil {
		// The fault is this chain's. A panic fails only the relayer's
		// transaction, and leaves the packet to be delivered again.
		panic(err)
	}
	return channeltypes.NewResultAcknowledgement([]byte{ccv.Accepted})
}

func (k *Keeper) receive(ctx sdk.Context, channelID string, update ccv.Update) error {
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
		if _, address, err := bech32.DecodeAndConvert(reported); err == nil && record.Stage == types.StageServing {
			if err := k.consumer.reported.Remove(ctx, address); err != nil {
				return err
			}
		}
	}
	return k.save(ctx, fold(record, update))
}

// fold applies updates in order, each once. One that was proven to be in the provider's queue arrives again as a packet.
func fold(record types.ConsumerRecord, updates ...ccv.Update) types.ConsumerRecord {
	var changes []handoff.Member
	for _, update := range updates {
		if update.ValsetUpdateId > record.ValsetUpdateId {
			changes, record.ValsetUpdateId = append(changes, changeover.ChangesOf(update.ValidatorUpdates)...), update.ValsetUpdateId
		}
	}
	record.Validators = changeover.ValidatorsOf(changeover.SetOf(record.Validators).Apply(changes))
	return record
}
