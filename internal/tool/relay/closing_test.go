package relay_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/testing/mock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/tool/relay"
)

// hidingTheFirst is an endpoint that leaves packet 1 out of a channel's commitments, and is otherwise honest.
func hidingTheFirst(t *testing.T, chain *ibcclienttest.Chain, end ibcclient.ChannelEnd) string {
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct{ ID json.RawMessage }
		if json.Unmarshal(body, &call) == nil && bytes.Contains(body, []byte("Query/PacketCommitments")) {
			listed, err := channeltypes.NewQueryClient(chain).PacketCommitments(r.Context(), &channeltypes.QueryPacketCommitmentsRequest{PortId: end.Port, ChannelId: end.ID})
			if err != nil {
				return
			}
			listed.Commitments = slices.DeleteFunc(listed.Commitments, func(c *channeltypes.PacketState) bool { return c.Sequence == 1 })
			value, _ := listed.Marshal()
			fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"response": {"value": %q}}}`, call.ID, base64.StdEncoding.EncodeToString(value))
		} else if response, err := http.Post("http://"+chain.RPC, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(liar.Close)
	return liar.URL
}

// onEachClosing runs a test on channels that A is about to close, and that owe it the acknowledgement of packet 1.
// The test gives the link to relay by, and the acknowledgement must land before the channel is closed.
func onEachClosing(t *testing.T, misled func(*testing.T, *ibcclienttest.Pair, ibcclient.Channel, channeltypes.Order) *ibcclient.Link) {
	t.Parallel()
	for name, c := range map[string]struct {
		order   channeltypes.Order
		expires bool // a second packet does, and otherwise B closes its end
	}{
		"an ordered channel's timeout":   {channeltypes.ORDERED, true},
		"an ordered channel's closing":   {channeltypes.ORDERED, false},
		"an unordered channel's closing": {channeltypes.UNORDERED, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, channel, sendData := oneReceived(t, c.order, mock.MockPacketData)
			if c.expires {
				sendData(mock.MockPacketData, time.Millisecond)
				waitPast(t, p.B, time.Millisecond)
			} else {
				closeOnB(t, p, channel)
			}
			p.Relay(misled(t, p, channel, c.order), relay.Options{})
			require.Eventually(t, func() bool {
				end, err := p.A.Channel(t.Context(), channel.A)
				return err == nil && end.State == channeltypes.CLOSED
			}, ibcclienttest.Patience, ibcclienttest.BlockTime)
			require.Zero(t, p.A.Uncleared(channel.A), "the channel was closed over an acknowledgement")
		})
	}
}

func TestAnEndpointThatHidesACommitmentCannotHaveTheChannelClosedOverIt(t *testing.T) {
	onEachClosing(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel, order channeltypes.Order) *ibcclient.Link {
		endpoints := []string{hidingTheFirst(t, p.A, channel.A), p.A.RPC}
		if order == channeltypes.ORDERED { // which needs no word of one that is down
			endpoints = append(endpoints, testport.Reserve(t))
		}
		misled := p.Rival()
		var err error
		misled.A.Chain, err = ibcclient.Dial(p.A.ID(), endpoints...)
		require.NoError(t, err)
		return misled
	})
}

// In its own turns the liar could hide the closing, so whatever ended the honest endpoint's would leave the relayer with the liar.
func TestAnEndpointThatHoldsUpAClosingDoesNotEndAnothersTurn(t *testing.T) {
	t.Parallel()
	p, channel, _ := oneReceived(t, channeltypes.UNORDERED, mock.MockPacketData)
	closeOnB(t, p, channel)
	owed, err := (&channeltypes.QueryPacketCommitmentsResponse{Commitments: []*channeltypes.PacketState{{Sequence: 7, Data: []byte("made up")}}}).Marshal()
	require.NoError(t, err)
	for name, response := range map[string]string{
		"it says that a packet is unsettled": fmt.Sprintf(`{"value": %q}`, base64.StdEncoding.EncodeToString(owed)),
		"it will not say":                    `{"code": 1}`,
	} {
		var objections atomic.Int64
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var call struct{ ID json.RawMessage }
			if json.Unmarshal(body, &call) == nil && bytes.Contains(body, []byte("Query/PacketCommitments")) {
				objections.Add(1)
				fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"response": %s}}`, call.ID, response)
			} else if answer, err := http.Post("http://"+p.A.RPC, "application/json", bytes.NewReader(body)); err == nil {
				defer answer.Body.Close()
				_, _ = io.Copy(w, answer.Body)
			}
		}))
		t.Cleanup(liar.Close)
		misled := *p.Link
		misled.A.Chain, err = ibcclient.Dial(p.A.ID(), p.A.RPC, liar.URL)
		require.NoError(t, err)

		// Other failures do end a turn, as when a state is pruned under a slow pass. So does the clock.
		var inARow atomic.Int64
		stop := p.Relay(&misled, relay.Options{TakesTurns: true, Begin: func(ctx context.Context, d ibcclient.Direction) (context.Context, context.CancelFunc) {
			switch {
			case d.To.Chain != misled.A.Chain || inARow.Load() == 3:
			case objections.Swap(0) > 0 && misled.A.Chain.Order(ctx)[0] == 0:
				inARow.Add(1)
			default:
				inARow.Store(0)
			}
			return ctx, func() {}
		}})
		assert.Eventually(t, func() bool { return inARow.Load() == 3 }, ibcclienttest.Patience, ibcclienttest.BlockTime, name)
		stop()
	}
}

// The endpoint has a batch halved, and then says that its first half is in a block.
func TestAnEndpointThatSplitsABatchCannotHaveTheChannelClosedOverItsFirstHalf(t *testing.T) {
	onEachClosing(t, func(t *testing.T, p *ibcclienttest.Pair, _ ibcclient.Channel, _ channeltypes.Order) *ibcclient.Link {
		var split, swallowed atomic.Bool
		t.Cleanup(func() { require.True(t, swallowed.Load(), "no lie was told") })
		misled := *p.Link
		misled.A.Sender = intercepted{p.Link.A.Sender, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
			ack := slices.IndexFunc(msgs, func(msg sdk.Msg) bool { _, is := msg.(*channeltypes.MsgAcknowledgement); return is })
			switch {
			case ack < 0 || swallowed.Load():
				return p.Link.A.Sender.Submit(ctx, msgs...)
			case ack < len(msgs)-1:
				split.Store(true)
				return nil, errors.New("tx too large")
			case !split.Load(): // the closing is not planned yet
				return nil, context.Canceled
			}
			swallowed.Store(true)
			return &ibcclient.Receipt{}, nil
		}}
		return &misled
	})
}
