package relay_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/cosmos/ibc-go/v10/testing/mock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// closedBehind has B receive one packet of an ordered channel, and close it with a second on its way.
func closedBehind(t *testing.T, first []byte) (*ibcclienttest.Pair, ibcclient.Channel) {
	p, channel, sendData := oneReceived(t, channeltypes.ORDERED, first)
	sendData(mock.MockPacketData, never)
	closeOnB(t, p, channel)
	return p, channel
}

// oneReceived has B receive a channel's first packet, and gives a way to send more.
func oneReceived(t *testing.T, order channeltypes.Order, first []byte) (_ *ibcclienttest.Pair, _ ibcclient.Channel, sendData func([]byte, time.Duration)) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenChannel(t.Context(), p.Link.A.Sender, channeltypes.NewMsgChannelOpenInit(mock.PortID, mock.Version,
		order, []string{p.Link.A.ConnectionID}, mock.PortID, p.Link.A.Sender.Address()))
	require.NoError(t, err)
	sendData = func(data []byte, timeout time.Duration) {
		p.A.AtEndBlock(func(ctx sdk.Context) {
			_, err := p.A.App.IBCKeeper.ChannelKeeper.SendPacket(ctx, channel.A.Port, channel.A.ID, clienttypes.ZeroHeight(), uint64(time.Now().Add(timeout).UnixNano()), data)
			assert.NoError(t, err)
		})
		p.A.WaitBlocks(3)
	}
	sendData(first, never)
	// Only B can be paid on, so that no acknowledgement is carried yet.
	oneWay := *p.Link
	oneWay.A.Sender = intercepted{p.Link.A.Sender, func(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error) { return nil, context.Canceled }}
	stop := p.Relay(&oneWay, relay.Options{})
	require.Eventually(t, func() bool {
		missing, err := ibcclient.Unreceived(t.Context(), p.B, channel.B, []uint64{1})
		return err == nil && len(missing) == 0
	}, ibcclienttest.Patience, ibcclienttest.BlockTime)
	stop()
	return p, channel, sendData
}

func closeOnB(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
	closer := p.B.NewAccount()
	_, err := closer.Submit(t.Context(), channeltypes.NewMsgChannelCloseInit(channel.B.Port, channel.B.ID, closer.Address()))
	require.NoError(t, err)
	p.B.WaitBlocks(2) // until a header proves it
}

// A refund closes an ordered channel, after which the acknowledgement could never land.
func TestAnEndpointThatDeniesAnAcknowledgementCannotHaveTheChannelClosedOverIt(t *testing.T) {
	t.Parallel()
	p, channel := closedBehind(t, mock.MockPacketData)
	var denied atomic.Int64
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct{ ID json.RawMessage }
		if json.Unmarshal(body, &call) == nil && bytes.Contains(body, []byte("Query/PacketAcknowledgements")) {
			denied.Add(1)
			fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"response": {}}}`, call.ID)
		} else if response, err := http.Post("http://"+p.B.RPC, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(liar.Close)
	misled := p.Rival()
	var err error
	misled.B.Chain, err = ibcclient.Dial(p.B.ID(), liar.URL)
	require.NoError(t, err)
	stop := p.Relay(misled, relay.Options{})
	require.Eventually(t, func() bool { return denied.Load() > 5 }, ibcclienttest.Patience, ibcclienttest.BlockTime)
	stop()

	p.Relay(p.Rival(), relay.Options{})
	p.A.WaitCleared(channel.A)
}

// A closed channel can write no acknowledgement, so one that was still to come never will.
func TestPacketsBehindAnUnwrittenAcknowledgementAreRefundedWhenTheirOrderedChannelCloses(t *testing.T) {
	t.Parallel()
	for name, first := range map[string][]byte{"acknowledged at once": mock.MockPacketData, "acknowledged later": mock.MockAsyncPacketData} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, channel := closedBehind(t, first)
			p.Relay(p.Rival(), relay.Options{})
			require.Eventually(t, func() bool {
				left, err := ibcclient.Committed(t.Context(), p.A, channel.A)
				return err == nil && (len(left) == 0 || left[len(left)-1] < 2)
			}, 45*time.Second, ibcclienttest.BlockTime, "packet 2 can never be received, and was not refunded")
		})
	}
}

// The blocks and their results are all still there. Only the states are gone.
func TestPacketsOfABlockThatWasNeverIndexedAreSettledOnceItsStateIsPruned(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, 1)
	p.A.WaitBlocks(130)
	p.Link.A.Chain = unindexed(t, p.A, false)
	p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool { return p.A.Uncleared(channel.A) == 0 }, 45*time.Second, ibcclienttest.BlockTime, "the packet was never settled")
}

func TestPacketsOfAConnectionWithADelayAreSettled(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	_, err := p.Link.A.Sender.Submit(t.Context(), connectiontypes.NewMsgConnectionOpenInit(p.Link.A.ClientID, p.Link.B.ClientID,
		commitmenttypes.NewMerklePrefix([]byte("ibc")), nil, uint64(2*time.Second), p.Link.A.Sender.Address()))
	require.NoError(t, err)
	p.Link.A.ConnectionID, p.Link.B.ConnectionID = "connection-1", ""
	require.NoError(t, p.Link.Connect(t.Context(), ibcclient.ClientOptions{}))
	channel := openAndSend(t, p, 1)
	p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool { return p.A.Uncleared(channel.A) == 0 }, 45*time.Second, ibcclienttest.BlockTime, "the packet was never settled")
}

// Each search is answered with an event that nobody asked for, of a channel that does not exist. It measures the heap, so it runs alone.
func TestALyingEndpointCannotFillARelayersMemoryWithEvents(t *testing.T) {
	const ackBytes, lies = 4 << 20, 100
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	openAndSend(t, p, lies)
	for _, chain := range []*ibcclienttest.Chain{p.A, p.B} { // their blocks are in the same heap, and a slow run would count more of them
		chain.WaitBlocks(3)
		chain.Halt()
	}
	honest, ack := p.A.RPC, hex.EncodeToString(make([]byte, ackBytes))
	var told atomic.Int64
	oneAtATime := make(chan struct{}, 1)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
		}
		if json.Unmarshal(body, &call) != nil || call.Method != "tx_search" {
			if response, err := http.Post("http://"+honest, "application/json", bytes.NewReader(body)); err == nil {
				defer response.Body.Close()
				_, _ = io.Copy(w, response.Body)
			}
			return
		}
		oneAtATime <- struct{}{}
		defer func() { <-oneAtATime }()
		var txs []any
		if told.Load() < lies {
			// The event that was asked for is made up too, so that the search succeeds and all that came with it is kept.
			var asked struct{ Params struct{ Query string } }
			_ = json.Unmarshal(body, &asked)
			var sequence int64
			_, _ = fmt.Sscanf(asked.Params.Query, "send_packet.packet_sequence='%d'", &sequence)
			event := func(kind, channel string, sequence int64, ack string) any {
				var attributes []any
				for key, value := range map[string]string{
					"packet_sequence": fmt.Sprint(sequence), "packet_timeout_height": "2-1000000", "packet_timeout_timestamp": "0", "packet_data_hex": "00", "packet_ack_hex": ack,
					"packet_src_port": "transfer", "packet_src_channel": channel, "packet_dst_port": "transfer", "packet_dst_channel": channel,
				} {
					attributes = append(attributes, map[string]any{"key": key, "value": value})
				}
				return map[string]any{"type": kind, "attributes": attributes}
			}
			txs = append(txs, map[string]any{"height": "0", "tx_result": map[string]any{"events": []any{
				event("send_packet", "channel-0", sequence, ""), event("write_acknowledgement", "channel-777", told.Add(1), ack),
			}}})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": map[string]any{"txs": txs, "total_count": "1"}})
	}))
	t.Cleanup(liar.Close)
	var err error
	p.Link.A.Chain, err = ibcclient.Dial(p.A.ID(), liar.URL)
	require.NoError(t, err)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}

	before := heap()
	var digested sync.Map // the directions that have ended a pass since the last lie
	p.Relay(p.Link, relay.Options{Report: func(d ibcclient.Direction, _ int, _ error) {
		if told.Load() >= lies {
			digested.Store(d.To.Chain, true)
		}
	}})
	// Decoding 800 MB of JSON takes over a minute of a core, and many times that under the race detector. So the patience is for each answer.
	for next := range int64(lies) {
		require.Eventually(t, func() bool { return told.Load() > next }, ibcclienttest.Patience, time.Millisecond)
	}
	for _, chain := range []*ibcclient.Chain{p.Link.A.Chain, p.Link.B.Chain} { // an answer that is being decoded is held too
		require.Eventually(t, func() bool { _, ended := digested.Load(chain); return ended }, 3*ibcclienttest.Patience, ibcclienttest.BlockTime)
	}
	require.Less(t, (heap()-before)>>20, int64(200), "megabytes still held after %d answers", lies)
}

// The end that began a handshake may send as soon as it is open itself, though nobody has confirmed the other.
func TestAPacketIsRefundedThoughTheHandshakeWasNeverConfirmed(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	alice, onA := p.A.NewAccount(), ibcclient.ChannelEnd{Port: transfertypes.PortID, ID: "channel-0"}
	_, err := alice.Submit(t.Context(), channeltypes.NewMsgChannelOpenInit(onA.Port, transfertypes.V1,
		channeltypes.UNORDERED, []string{p.Link.A.ConnectionID}, onA.Port, alice.Address()))
	require.NoError(t, err)
	for range 2 { // Try and Ack
		_, _, err := p.Link.StepChannel(t.Context(), onA)
		require.NoError(t, err)
	}
	funds := p.A.Balance(alice.Address(), ibcclienttest.Denom)
	send(t, alice, onA, alice.Address(), 1, never)
	send(t, alice, onA, alice.Address(), 2, time.Millisecond)

	p.Relay(p.Link, relay.Options{Patience: time.Second})
	require.Eventually(t, func() bool { return p.A.Balance(alice.Address(), ibcclienttest.Denom) == funds-1 }, ibcclienttest.Patience, 50*time.Millisecond)

	_, err = p.Rival().FinishChannel(t.Context(), onA)
	require.NoError(t, err)
	p.A.WaitCleared(onA)
}
