package ibcclient

import (
	"bytes"
	"context"
	"errors"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
)

var (
	errOvertaken  = errors.New("the packet has moved on")
	errFalseEvent = errors.New("an endpoint's event does not match the chain's commitment")
)

// prover completes pending messages with proofs from one header of one chain.
type prover struct {
	chain  *Chain
	at     *cmttypes.LightBlock
	signer string
}

func (p prover) message(ctx context.Context, e pendingMsg) (sdk.Msg, error) {
	packet, end := e.event.Packet, e.lane.from
	switch e.kind {
	case receive:
		proven, err := p.commitment(ctx, host.PacketCommitmentKey(end.Port, end.ID, packet.Sequence), channeltypes.CommitPacket(packet))
		return channeltypes.NewMsgRecvPacket(packet, proven.Proof, proven.Height, p.signer), err
	case acknowledge:
		proven, err := p.commitment(ctx, host.PacketAcknowledgementKey(end.Port, end.ID, packet.Sequence), channeltypes.CommitAcknowledgement(e.event.Ack))
		return channeltypes.NewMsgAcknowledgement(packet, e.event.Ack, proven.Proof, proven.Height, p.signer), err
	case timeOut:
		return p.timeout(ctx, e.lane, packet)
	default:
		closed, err := p.prove(ctx, host.ChannelKey(end.Port, end.ID))
		return channeltypes.NewMsgChannelCloseConfirm(e.lane.to.Port, e.lane.to.ID, closed.Proof, closed.Height, p.signer), err
	}
}

func (p prover) prove(ctx context.Context, key []byte) (Proven, error) {
	return p.chain.Prove(ctx, p.at, exported.StoreKey, key)
}

func (p prover) commitment(ctx context.Context, key, want []byte) (Proven, error) {
	proven, err := p.prove(ctx, key)
	switch {
	case err != nil:
		return proven, err
	case len(proven.Value) == 0:
		return proven, errOvertaken
	case !bytes.Equal(proven.Value, want):
		return proven, errFalseEvent
	}
	return proven, nil
}

func (p prover) timeout(ctx context.Context, l lane, packet channeltypes.Packet) (sdk.Msg, error) {
	// A packet that was unreceived at its deadline, or at the closing, stays so at any later header.
	key, nextReceive := host.PacketReceiptKey(l.from.Port, l.from.ID, packet.Sequence), packet.Sequence
	if l.ordered {
		key = host.NextSequenceRecvKey(l.from.Port, l.from.ID)
	}
	unreceived, err := p.prove(ctx, key)
	if err != nil {
		return nil, err
	}
	switch {
	case l.ordered && len(unreceived.Value) == 8:
		nextReceive = sdk.BigEndianToUint64(unreceived.Value)
	case len(unreceived.Value) > 0:
		return nil, errOvertaken
	}
	if nextReceive > packet.Sequence {
		return nil, errOvertaken
	}
	if !l.fromClosed {
		return channeltypes.NewMsgTimeout(packet, nextReceive, unreceived.Proof, unreceived.Height, p.signer), nil
	}
	closed, err := p.prove(ctx, host.ChannelKey(l.from.Port, l.from.ID))
	return channeltypes.NewMsgTimeoutOnClose(packet, nextReceive, unreceived.Proof, closed.Proof, closed.Height, p.signer), err
}
