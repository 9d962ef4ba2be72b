package courier

import (
	"context"
	"fmt"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ibchost "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

// proveNewest shows the chain that the provider has no newer set. It does so once for each approval of a plan,
// and again whenever half the allowed silence has gone by, which also shows that the provider is running.
func (e *providerRelayer) proveNewest(ctx context.Context, state providertypes.ConsumerRecord) error {
	tip, err := e.provider.chain.Latest(ctx)
	if err != nil || !proofIsDue(state, tip.Time) {
		return err
	}
	if long := e.longQueues[state.Id]; tip.Height <= long.epoch && time.Since(long.read) < rereadLongQueue {
		return long.risk()
	}
	channel, err := e.chain.chain.Channel(ctx, ibcclient.ChannelEnd{Port: ccv.ConsumerPortID, ID: state.ChannelId})
	if err != nil {
		return err
	}
	at, updates, err := e.link.ToA().Anchor(ctx, tip.Height)
	if err != nil || !proofIsDue(state, at.Time) { // the chain will check this header's time, and nobody has checked the tip's
		return err
	}

	msg := &providertypes.MsgProveNewest{Signer: e.chain.sender.Address(), RecordId: state.Id}
	if msg.Queue, err = e.entry(ctx, at, providertypes.ProviderStore, providertypes.QueueKey(state.Terms.ConsumerId)); err != nil {
		return err
	}
	if len(msg.Queue.Value) > providertypes.MaxCarriedQueue {
		return e.awaitEpoch(ctx, state, at.Height)
	}
	if msg.Phase, err = e.entry(ctx, at, providertypes.ProviderStore, providertypes.PhaseKey(state.Terms.ConsumerId)); err != nil {
		return err
	}
	providerEnd := channel.Counterparty
	if msg.NextSend, err = e.entry(ctx, at, exported.StoreKey, ibchost.NextSequenceSendKey(providerEnd.PortId, providerEnd.ChannelId)); err != nil {
		return err
	}
	// The proof keeps to its header meanwhile, or a provider that churns might always have a packet on its way.
	if err := e.awaitPackets(ctx, state.ChannelId, msg.NextSend.Value); err != nil {
		return err
	}
	return e.submit(ctx, "proved that the chain has the provider's newest set", updates, msg)
}

func proofIsDue(state providertypes.ConsumerRecord, onProvider time.Time) bool {
	return onProvider.After(state.ProveAfter) && (state.NewestAt == nil || onProvider.Sub(*state.NewestAt) >= state.Terms.Silence()/2)
}

// A queue that is too long to prove may be megabytes, and only an epoch empties it.
// It is read again before then all the same, in case the endpoint lied.
const rereadLongQueue = time.Minute

// longQueue is when a queue was found too long to prove, and the height at which the provider will send it.
type longQueue struct {
	read  time.Time
	epoch int64
}

func (q longQueue) risk() error {
	return knownRisk{AwaitingEpoch, fmt.Sprintf("the provider has queued too many updates to prove, and sends them at its next epoch, at height %d", q.epoch)}
}

func (e *providerRelayer) awaitEpoch(ctx context.Context, state providertypes.ConsumerRecord, height int64) error {
	// The proof was of the state before that height.
	left, err := icsprovider.NewQueryClient(e.provider.chain.At(height-1)).QueryBlocksUntilNextEpoch(ctx, &icsprovider.QueryBlocksUntilNextEpochRequest{})
	if err != nil {
		return err
	}
	e.longQueues[state.Id] = longQueue{time.Now(), height - 1 + int64(left.BlocksUntilNextEpoch)}
	return e.longQueues[state.Id].risk()
}

// awaitPackets waits until the chain has every update below a sequence, which is as the provider's store has it.
func (e *providerRelayer) awaitPackets(ctx context.Context, channelID string, stored []byte) error {
	if len(stored) != 0 && len(stored) != 8 { // it may be proven against a false chain's header
		return fmt.Errorf("the provider's next sequence, %.8x, is malformed", stored)
	}
	below := sdk.BigEndianToUint64(stored)
	for {
		next, err := channeltypes.NewQueryClient(e.chain.chain).NextSequenceReceive(ctx,
			&channeltypes.QueryNextSequenceReceiveRequest{PortId: ccv.ConsumerPortID, ChannelId: channelID})
		if err != nil || next.NextSequenceReceive >= below {
			return err
		}
		if !wait.Sleep(ctx, idlePoll) {
			return fmt.Errorf("the provider's packet %d has not been delivered: %w", next.NextSequenceReceive, ctx.Err())
		}
	}
}
