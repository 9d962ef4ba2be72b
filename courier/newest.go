package courier

import (
	"context"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ibchost "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"changeover/internal/wait"
	"changeover/relay"
	hubtypes "changeover/x/changeover/hub/types"
)

// proveNewest shows the chain that the hub has no newer set. It does so once for each approval of a plan,
// and again whenever half the allowed silence has gone by, which also shows that the hub is running.
func (e *hubErrands) proveNewest(ctx context.Context, state hubtypes.Link) error {
	tip, err := e.hub.chain.Latest(ctx)
	if err != nil || !tip.Time.After(state.ProveAfter) {
		return err
	}
	if state.NewestAt != nil && tip.Time.Sub(*state.NewestAt) < state.Terms.Silence()/2 {
		return nil
	}
	channel, err := e.chain.chain.Channel(ctx, relay.ChannelEnd{Port: ccv.ConsumerPortID, ID: state.ChannelId})
	if err != nil {
		return err
	}
	at, updates, err := e.link.ToA().Anchor(ctx, tip.Height)
	if err != nil {
		return err
	}

	msg := &hubtypes.MsgProveNewest{Signer: e.chain.sender.Address(), LinkId: state.Id}
	if msg.Queue, err = e.entry(ctx, at, hubtypes.HubStore, hubtypes.QueueKey(state.Terms.ConsumerId)); err != nil {
		return err
	}
	if len(msg.Queue.Value) > hubtypes.MaxCarriedQueue {
		return knownRisk{AwaitingEpoch, fmt.Sprintf("the hub has queued %d bytes of updates, too many to prove: it sends them at its next epoch", len(msg.Queue.Value))}
	}
	if msg.Phase, err = e.entry(ctx, at, hubtypes.HubStore, hubtypes.PhaseKey(state.Terms.ConsumerId)); err != nil {
		return err
	}
	hubEnd := channel.Counterparty
	if msg.NextAck, err = e.entry(ctx, at, exported.StoreKey, ibchost.NextSequenceAckKey(hubEnd.PortId, hubEnd.ChannelId)); err != nil {
		return err
	}
	if msg.UnsentSequence, msg.Unsent, err = e.awaitPackets(ctx, at, state.ChannelId, hubEnd); err != nil {
		return err
	}
	return e.submit(ctx, "proved that the chain has the hub's newest set", updates, msg)
}

// awaitPackets waits until the chain has every packet that the hub had sent at a header, and proves that
// the next was unsent. It keeps to that header, or a hub that churns might always have one on its way.
func (e *hubErrands) awaitPackets(
	ctx context.Context, at *cmttypes.LightBlock, channelID string, hubEnd channeltypes.Counterparty,
) (uint64, hubtypes.Entry, error) {
	for {
		next, err := channeltypes.NewQueryClient(e.chain.chain).NextSequenceReceive(ctx,
			&channeltypes.QueryNextSequenceReceiveRequest{PortId: ccv.ConsumerPortID, ChannelId: channelID})
		if err != nil {
			return 0, hubtypes.Entry{}, err
		}
		sequence := next.NextSequenceReceive
		commitment, err := e.entry(ctx, at, exported.StoreKey, ibchost.PacketCommitmentKey(hubEnd.PortId, hubEnd.ChannelId, sequence))
		if err != nil || len(commitment.Value) == 0 {
			return sequence, commitment, err
		}
		if !wait.Sleep(ctx, time.Second/2) {
			return 0, hubtypes.Entry{}, fmt.Errorf("the hub's update %d has not been delivered: %w", sequence, ctx.Err())
		}
	}
}
