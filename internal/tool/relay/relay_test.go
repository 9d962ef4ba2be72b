package relay_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/mempool"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/gogoproto/proto"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

const never = time.Hour

func send(t *testing.T, from *ibcclient.Account, channel ibcclient.ChannelEnd, to string, count int, timeout time.Duration) {
	t.Helper()
	msgs := make([]sdk.Msg, count)
	for i := range msgs {
		msgs[i] = ibcclienttest.Transfer(channel, from.Address(), to, timeout)
	}
	_, err := from.Submit(t.Context(), msgs...)
	assert.NoError(t, err)
}

// openAndSend opens a transfer channel, and leaves so many packets from A waiting on it.
func openAndSend(t *testing.T, p *ibcclienttest.Pair, count int) ibcclient.Channel {
	t.Helper()
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice := p.A.NewAccount()
	send(t, alice, channel.A, alice.Address(), count, never)
	return channel
}

// waitPast waits until the chain's clock is d ahead of now.
func waitPast(t *testing.T, chain *ibcclienttest.Chain, d time.Duration) {
	deadline := time.Now().Add(d)
	require.Eventually(t, func() bool {
		header, err := chain.Latest(t.Context())
		return err == nil && header.Time.After(deadline)
	}, ibcclienttest.Patience, 50*time.Millisecond)
}

func TestALateRelayerSettlesEverythingItMissed(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	funds := p.A.Balance(alice.Address(), ibcclienttest.Denom)

	send(t, alice, channel.A, bob.Address(), 25, never)
	send(t, alice, channel.A, bob.Address(), 4, time.Millisecond) // expire
	send(t, alice, channel.A, "nobody", 2, never)                 // earn an error acknowledgement
	send(t, bob, channel.B, alice.Address(), 7, never)
	p.A.AtEndBlock(func(ctx sdk.Context) { // as the provider's updates are sent
		_, err := p.A.App.TransferKeeper.Transfer(ctx, ibcclienttest.Transfer(channel.A, alice.Address(), bob.Address(), never))
		assert.NoError(t, err)
	})
	p.A.SwapValidators()
	p.A.WaitBlocks(120) // the state in which they were sent is pruned

	p.Relay(p.Link, relay.Options{MaxBatch: 10})
	p.A.WaitCleared(channel.A)
	p.B.WaitCleared(channel.B)
	require.EqualValues(t, 26, p.B.Balance(bob.Address(), ibcclienttest.Voucher(channel.B)))
	require.EqualValues(t, 7, p.A.Balance(alice.Address(), ibcclienttest.Voucher(channel.A)))
	require.Equal(t, funds-26, p.A.Balance(alice.Address(), ibcclienttest.Denom))
}

func TestRivalsSettleEachPacketOnceAcrossAHandoff(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	funds := p.A.Balance(alice.Address(), ibcclienttest.Denom)

	skipper, sameKey := p.Rival(), *p.Link
	skipper.Style = ibcclient.Skip
	sameKey.B.Sender, err = ibcclient.NewAccount(p.B.Chain, ibcclienttest.Key(1), ibcclient.AccountOptions{})
	require.NoError(t, err)
	for _, link := range []*ibcclient.Link{p.Link, &sameKey, skipper, p.Rival()} {
		p.Relay(link, relay.Options{})
	}

	var senders sync.WaitGroup
	senders.Go(func() {
		for i := range 20 { // some deadlines fall while their packets are under way
			send(t, alice, channel.A, bob.Address(), 2, never)
			send(t, alice, channel.A, bob.Address(), 1, time.Duration(i+10)*40*time.Millisecond)
		}
	})
	senders.Go(func() {
		for range 20 {
			send(t, bob, channel.B, alice.Address(), 1, never)
		}
	})
	p.A.WaitBlocks(20)
	p.A.SwapValidators()
	senders.Wait()

	p.A.WaitCleared(channel.A)
	p.B.WaitCleared(channel.B)
	arrived := p.B.Balance(bob.Address(), ibcclienttest.Voucher(channel.B))
	require.GreaterOrEqual(t, arrived, int64(40))
	require.Equal(t, funds-arrived, p.A.Balance(alice.Address(), ibcclienttest.Denom))
	require.EqualValues(t, 20, p.A.Balance(alice.Address(), ibcclienttest.Voucher(channel.A)))
}

func TestATimeoutOnAnOrderedChannelRefundsAllBehindIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	owner := p.A.NewAccount()
	channel, err := p.Link.OpenInterchainAccount(ctx, owner)
	require.NoError(t, err)

	data, err := icatypes.SerializeCosmosTx(p.A.App.AppCodec(), []proto.Message{&banktypes.MsgSend{}}, icatypes.EncodingProtobuf)
	require.NoError(t, err)
	const brief = 100 * time.Millisecond
	for _, timeout := range []time.Duration{never, never, never, brief, never, brief, never} {
		_, err := owner.Submit(ctx, icacontroller.NewMsgSendTx(owner.Address(), p.Link.A.ConnectionID, uint64(timeout),
			icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: data}))
		require.NoError(t, err)
	}
	waitPast(t, p.B, brief)

	p.Relay(p.Link, relay.Options{MaxBatch: 2})
	p.Relay(p.Rival(), relay.Options{})
	p.A.WaitCleared(channel.A) // so the first three were acknowledged before the channel closed

	next, err := channeltypes.NewQueryClient(p.B).NextSequenceReceive(ctx,
		&channeltypes.QueryNextSequenceReceiveRequest{PortId: channel.B.Port, ChannelId: channel.B.ID})
	require.NoError(t, err)
	require.EqualValues(t, 4, next.NextSequenceReceive)
	far, err := p.B.Channel(ctx, channel.B)
	require.NoError(t, err)
	require.Equal(t, channeltypes.CLOSED, far.State)

	_, err = p.Link.OpenInterchainAccount(ctx, owner)
	require.NoError(t, err, "the account gets a new channel")
}

// picky refuses any transaction that delivers one sequence, as a chain would a poisonous packet.
type picky struct {
	ibcclient.Submitter
	sequence uint64
}

func (p picky) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	for i, msg := range msgs {
		if receive, ok := msg.(*channeltypes.MsgRecvPacket); ok && receive.Packet.Sequence == p.sequence {
			spoiled := *receive
			spoiled.ProofCommitment = []byte("no proof")
			msgs[i] = &spoiled
		}
	}
	return p.Submitter.Submit(ctx, msgs...)
}

func TestOneBadPacketDoesNotHoldUpTheRest(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	send(t, alice, channel.A, bob.Address(), 5, never)

	p.Link.B.Sender = picky{p.Link.B.Sender, 2}
	p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool { return p.A.Uncleared(channel.A) == 1 }, ibcclienttest.Patience, 50*time.Millisecond)
	require.EqualValues(t, 4, p.B.Balance(bob.Address(), ibcclienttest.Voucher(channel.B)))
}

// tardy holds each transaction until the first of its packets has expired, if that is soon.
type tardy struct {
	ibcclient.Submitter
	t        *testing.T
	chain    *ibcclienttest.Chain
	attempts *atomic.Int32
}

func (s tardy) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	for _, msg := range msgs {
		if receive, ok := msg.(*channeltypes.MsgRecvPacket); ok {
			s.attempts.Add(1)
			if left := time.Until(time.Unix(0, int64(receive.Packet.TimeoutTimestamp))); left < time.Minute {
				waitPast(s.t, s.chain, left)
			}
			break
		}
	}
	return s.Submitter.Submit(ctx, msgs...)
}

func TestAStreamOfExpiriesDoesNotStarveAPacketWithTimeToSpare(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, bob := p.A.NewAccount(), p.B.NewAccount()
	var msgs []sdk.Msg
	for i := range 8 {
		msgs = append(msgs, ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), time.Duration(2+i)*time.Second))
	}
	_, err = alice.Submit(t.Context(), append(msgs, ibcclienttest.Transfer(channel.A, alice.Address(), bob.Address(), never))...)
	require.NoError(t, err)

	var attempts atomic.Int32
	var delivered atomic.Int32 // attempts, when the packet arrived
	p.Link.B.Sender = tardy{p.Link.B.Sender, t, p.B, &attempts}
	p.Relay(p.Link, relay.Options{Report: func(d ibcclient.Direction, _ int, _ error) {
		if d.To.Chain == p.B.Chain && delivered.Load() == 0 && p.B.Balance(bob.Address(), ibcclienttest.Voucher(channel.B)) == 1 {
			delivered.Store(attempts.Load())
		}
	}})
	p.A.WaitCleared(channel.A)
	require.Eventually(t, func() bool { return delivered.Load() > 0 }, ibcclienttest.Patience, 50*time.Millisecond)
	require.LessOrEqual(t, delivered.Load(), int32(2))
}

// queued takes 3 s over each transaction, as a full mempool does, and notes the packets in it.
type queued struct {
	ibcclient.Submitter
	batches chan []uint64
}

func receivedIn(msgs []sdk.Msg) (sequences []uint64) {
	for _, msg := range msgs {
		if receive, ok := msg.(*channeltypes.MsgRecvPacket); ok {
			sequences = append(sequences, receive.Packet.Sequence)
		}
	}
	return sequences
}

func (s queued) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	if sequences := receivedIn(msgs); len(sequences) > 0 {
		s.batches <- sequences
		if err := wait.For(ctx, 3*time.Second); err != nil {
			return nil, err
		}
	}
	return s.Submitter.Submit(ctx, msgs...)
}

// One that expired in the mempool would fail the whole transaction, which takes its room in a block all the same.
func TestAPacketThatWouldExpireInAFullMempoolIsNotSentWithOthers(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, batches := p.A.NewAccount(), make(chan []uint64, 100)
	p.Link.B.Sender = queued{p.Link.B.Sender, batches}
	p.Relay(p.Link, relay.Options{})
	send(t, alice, channel.A, alice.Address(), 1, never)
	p.A.WaitCleared(channel.A)

	_, err = alice.Submit(t.Context(),
		ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), 3*time.Second),
		ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), never))
	require.NoError(t, err)
	batch := <-batches
	for !slices.Contains(batch, 3) {
		batch = <-batches
	}
	require.Equal(t, []uint64{3}, batch)
}

// crowded says at once that the mempool is full, and notes the packets in each transaction.
type crowded queued

func (s crowded) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	sequences := receivedIn(msgs)
	if len(sequences) == 0 {
		return s.Submitter.Submit(ctx, msgs...)
	}
	select {
	case s.batches <- sequences:
	case <-ctx.Done():
	}
	return nil, mempool.ErrMempoolIsFull{}
}

// A refusal takes no time, which must not pass for a chain that is quick.
func TestARefusalForWantOfRoomKeepsExpiringPacketsOutOfTheNextBatch(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, batches := p.A.NewAccount(), make(chan []uint64)
	p.Link.B.Sender = crowded{p.Link.B.Sender, batches}
	p.Relay(p.Link, relay.Options{})
	send(t, alice, channel.A, alice.Address(), 1, never)
	batch := <-batches

	_, err = alice.Submit(t.Context(),
		ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), 4*time.Second),
		ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), never))
	require.NoError(t, err)
	for !slices.Contains(batch, 3) {
		batch = <-batches
	}
	require.NotContains(t, batch, uint64(2))
}

func TestRefreshKeepsAQuietClientFresh(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	handoff := p.A.SwapValidators()
	p.Relay(p.Link, relay.Options{Refresh: time.Second})
	require.Eventually(t, func() bool {
		client, err := p.B.Client(t.Context(), p.Link.B.ClientID)
		return err == nil && client.Height() > handoff+40
	}, ibcclienttest.Patience, 50*time.Millisecond)
}
