package ibcclienttest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
)

// Patience is how long a test should wait for something that is bound to happen.
const Patience = 2 * time.Minute

// Pair is two chains with a connection between them. Nothing relays until a test says so.
type Pair struct {
	A, B *Chain
	Link *ibcclient.Link
	t    testing.TB
}

// StartPair starts two chains and connects them.
func StartPair(t testing.TB, options ibcclient.ClientOptions) *Pair {
	t.Helper()
	p := &Pair{A: Start(t, "alder-1"), B: Start(t, "birch-2"), t: t}
	p.Link = p.newLink()
	require.NoError(t, p.Link.Connect(t.Context(), options))
	return p
}

// StartV2Pair starts two chains, and pairs a client on each for IBC v2. They have no connection.
func StartV2Pair(t testing.TB, options ibcclient.ClientOptions) *Pair {
	t.Helper()
	p := &Pair{A: Start(t, "alder-1"), B: Start(t, "birch-2"), t: t}
	p.Link = p.newLink()
	require.NoError(t, p.Link.Pair(t.Context(), options))
	return p
}

func (p *Pair) newLink() *ibcclient.Link {
	return &ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.A.NewAccount()}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.B.NewAccount()}}
}

// Rival is another view of the same connection, with accounts of its own.
func (p *Pair) Rival() *ibcclient.Link {
	link := p.newLink()
	if p.Link.A.ConnectionID == "" {
		require.NoError(p.t, link.AttachPair(p.t.Context(), p.Link.A.ClientID))
	} else {
		require.NoError(p.t, link.Attach(p.t.Context(), p.Link.A.ConnectionID))
	}
	return link
}

// Relay relays over link until the test ends, or stop is called.
func (p *Pair) Relay(link *ibcclient.Link, options relay.Options) (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	done := make(chan struct{})
	options.Log = slog.New(slog.NewTextHandler(p.t.Output(), nil))
	go func() {
		defer close(done)
		relay.Run(ctx, link, options)
	}()
	stop = func() {
		cancel()
		<-done
	}
	p.t.Cleanup(stop)
	return stop
}

// Transfer is a message that sends one coin, with a deadline that far from now.
func Transfer(channel ibcclient.ChannelEnd, from, to string, timeout time.Duration) *transfertypes.MsgTransfer {
	deadline := time.Now().Add(timeout).UnixNano()
	if channel.IsV2() {
		deadline /= int64(time.Second)
	}
	return transfertypes.NewMsgTransfer(transfertypes.PortID, channel.ID, sdk.NewInt64Coin(Denom, 1), from, to, clienttypes.ZeroHeight(), uint64(deadline), "")
}

// Voucher is what [Denom] is called once it has arrived over channel.
func Voucher(channel ibcclient.ChannelEnd) string {
	return transfertypes.NewDenom(Denom, transfertypes.NewHop(transfertypes.PortID, channel.ID)).IBCDenom()
}

// Balance is how much of denom the address holds.
func (c *Chain) Balance(address, denom string) int64 {
	response, err := banktypes.NewQueryClient(c).Balance(c.t.Context(), &banktypes.QueryBalanceRequest{Address: address, Denom: denom})
	require.NoError(c.t, err)
	return response.Balance.Amount.Int64()
}

// Uncleared counts the packets sent on channel that are neither acknowledged nor timed out.
func (c *Chain) Uncleared(channel ibcclient.ChannelEnd) int {
	if channel.IsV2() {
		response, err := channelv2.NewQueryClient(c).PacketCommitments(c.t.Context(), &channelv2.QueryPacketCommitmentsRequest{ClientId: channel.ID})
		require.NoError(c.t, err)
		return int(response.Pagination.Total)
	}
	response, err := channeltypes.NewQueryClient(c).PacketCommitments(c.t.Context(),
		&channeltypes.QueryPacketCommitmentsRequest{PortId: channel.Port, ChannelId: channel.ID})
	require.NoError(c.t, err)
	return int(response.Pagination.Total)
}

// WaitCleared waits until no packet sent on channel is uncleared.
func (c *Chain) WaitCleared(channel ibcclient.ChannelEnd) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.Uncleared(channel) == 0 }, Patience, BlockTime, "%s: packets left on %s", c.ID(), channel)
}
