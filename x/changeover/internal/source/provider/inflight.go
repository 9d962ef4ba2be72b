package provider

import (
	"errors"
	"slices"

	"cosmossdk.io/collections"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// Relayers learn a packet from its event, which a restart from an export deletes with the blocks. A report that nobody
// can deliver blocks the ordered provider channel, and such a payment stays in escrow. So the events are kept in the state.

type packetKey = collections.Triple[string, string, uint64] // port, channel and sequence

// keepSent keeps the event of the packet that has just been sent, and forgets those of its channel that are done with.
func (k *Keeper) keepSent(ctx sdk.Context, port, channel string, sequence uint64) error {
	earlier, err := k.sent.Iterate(ctx, collections.NewSuperPrefixedTripleRange[string, string, uint64](port, channel))
	if err != nil {
		return err
	}
	keys, err := earlier.Keys()
	for _, key := range keys {
		if !k.ibc.ChannelKeeper.HasPacketCommitment(ctx, port, channel, key.K3()) {
			err = errors.Join(err, k.sent.Remove(ctx, key))
		}
	}
	for _, event := range slices.Backward(ctx.EventManager().ABCIEvents()) {
		if event.Type == channeltypes.EventTypeSendPacket {
			packet := types.SentPacket{Port: port, Channel: channel, Sequence: sequence, Event: k.codec.MustMarshal(&event)}
			return errors.Join(err, k.sent.Set(ctx, collections.Join3(port, channel, sequence), packet))
		}
	}
	return err
}

func (k *Keeper) inFlight(ctx sdk.Context) ([]types.SentPacket, error) {
	packets, err := valuesOf(ctx, k.sent)
	return slices.DeleteFunc(packets, func(p types.SentPacket) bool {
		return !k.ibc.ChannelKeeper.HasPacketCommitment(ctx, p.Port, p.Channel, p.Sequence)
	}), err
}

// announceImported repeats the events in the first block after an export.
func (k *Keeper) announceImported(ctx sdk.Context) error {
	if due, err := orZero(ctx, k.unannounced); err != nil || !due {
		return err
	}
	packets, err := k.inFlight(ctx)
	for _, packet := range packets {
		var event abci.Event
		err = errors.Join(err, event.Unmarshal(packet.Event))
		ctx.EventManager().EmitEvent(sdk.Event(event))
	}
	return errors.Join(err, k.unannounced.Remove(ctx))
}

func (k *Keeper) exportInFlight(ctx sdk.Context, genesis *types.GenesisState) (err error) {
	if genesis.InFlight, err = k.inFlight(ctx); err != nil {
		return err
	}
	last, err := orZero(ctx, k.consumer.lastSend)
	if last.WaitingOnReply {
		genesis.ReportSent = &last.SendTime
	}
	return err
}

func (k *Keeper) importInFlight(ctx sdk.Context, genesis types.GenesisState) (err error) {
	for _, p := range genesis.InFlight {
		err = errors.Join(err, new(abci.Event).Unmarshal(p.Event), k.sent.Set(ctx, collections.Join3(p.Port, p.Channel, p.Sequence), p), k.unannounced.Set(ctx, true))
	}
	if genesis.ReportSent != nil {
		err = errors.Join(err, k.consumer.lastSend.Set(ctx, ccv.LastSend{WaitingOnReply: true, SendTime: *genesis.ReportSent}))
	}
	return err
}
