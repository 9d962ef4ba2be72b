package larkspur

import (
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
)

// mostlyRedundantRelays keeps out of the mempool a transaction most of whose packet messages have been carried already.
// ibc-go's own check lets it in for the sake of one that has not, and rivals' batches nearly always differ by a few.
// This one verifies no proof, so it goes first.
type mostlyRedundantRelays struct{ ibc *ibckeeper.Keeper }

func (d mostlyRedundantRelays) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	if !ctx.IsCheckTx() || simulate {
		return next(ctx, tx, simulate)
	}
	var relays, redundant int
	free := ctx.WithGasMeter(storetypes.NewInfiniteGasMeter()) // a simulation has not allowed for these reads
	for _, msg := range tx.GetMsgs() {
		if isRelay, carried := d.carried(free, msg); isRelay {
			if relays++; carried {
				redundant++
			}
		}
	}
	if 2*redundant > relays {
		return ctx, channeltypes.ErrRedundantTx.Wrapf("%d of %d have been carried", redundant, relays)
	}
	return next(ctx, tx, simulate)
}

func (d mostlyRedundantRelays) carried(ctx sdk.Context, msg sdk.Msg) (isRelay, carried bool) {
	v2 := d.ibc.ChannelKeeperV2
	switch msg := msg.(type) {
	case *channeltypes.MsgRecvPacket:
		return true, d.received(ctx, msg.Packet)
	case *channeltypes.MsgAcknowledgement:
		return true, d.cleared(ctx, msg.Packet)
	case *channeltypes.MsgTimeout:
		return true, d.cleared(ctx, msg.Packet)
	case *channeltypes.MsgTimeoutOnClose:
		return true, d.cleared(ctx, msg.Packet)
	case *channelv2.MsgRecvPacket:
		return true, v2.HasPacketReceipt(ctx, msg.Packet.DestinationClient, msg.Packet.Sequence)
	case *channelv2.MsgAcknowledgement:
		return true, len(v2.GetPacketCommitment(ctx, msg.Packet.SourceClient, msg.Packet.Sequence)) == 0
	case *channelv2.MsgTimeout:
		return true, len(v2.GetPacketCommitment(ctx, msg.Packet.SourceClient, msg.Packet.Sequence)) == 0
	}
	return false, false
}

// received needs no word of the channel's order: an unordered one's next sequence stays at 1.
func (d mostlyRedundantRelays) received(ctx sdk.Context, p channeltypes.Packet) bool {
	_, hasReceipt := d.ibc.ChannelKeeper.GetPacketReceipt(ctx, p.DestinationPort, p.DestinationChannel, p.Sequence)
	next, _ := d.ibc.ChannelKeeper.GetNextSequenceRecv(ctx, p.DestinationPort, p.DestinationChannel)
	return hasReceipt || p.Sequence < next
}

func (d mostlyRedundantRelays) cleared(ctx sdk.Context, p channeltypes.Packet) bool {
	return !d.ibc.ChannelKeeper.HasPacketCommitment(ctx, p.SourcePort, p.SourceChannel, p.Sequence)
}
