package relay_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/tool/relay"
)

// A stock node can hold a rival's transaction for good, if one of its packets expired before any proposer had it.
func TestARelayerLeavesAnEndpointThatFindsEverythingRedundant(t *testing.T) {
	t.Parallel()
	p, channel := stuckAtFirstEndpoint(t)
	p.Relay(p.Link, relay.Options{})
	p.A.WaitCleared(channel.A)
}

// To leave an endpoint once for each reason would lead back to the first of two.
func TestARelayerLeavesSuchAnEndpointThoughAMessageFailsAsWell(t *testing.T) {
	t.Parallel()
	p, channel := stuckAtFirstEndpoint(t)
	account := p.Link.B.Sender
	var stuckPasses atomic.Int64
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		last, _ := msgs[len(msgs)-1].(*channeltypes.MsgRecvPacket)
		if last != nil && last.Packet.Sequence == 3 && p.Link.B.Chain.Preferred() == 0 {
			stuckPasses.Add(1)
			return nil, fmt.Errorf("failed to execute message; message index: %d: it is bad", len(msgs)-1)
		}
		return account.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{})
	p.A.WaitCleared(channel.A)
	require.Less(t, stuckPasses.Load(), int64(3))
}

func TestARelayerWithOnlySuchAnEndpointDeliversOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	relayBehindOneStuckEndpoint(t)
}

func TestARelayerWithOnlySuchAnEndpointDelivers(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C91", "the packets still wait") {
		return
	}
	require.True(t, relayBehindOneStuckEndpoint(t), "the packets still wait")
}

// relayBehindOneStuckEndpoint returns once the relayer has reported a delivery, or why there is none.
func relayBehindOneStuckEndpoint(t *testing.T) (hasDelivered bool) {
	p, _ := stuckAtFirstEndpoint(t)
	chain, err := ibcclient.Dial(p.B.ID(), stuckBefore(t, p.B.RPC))
	require.NoError(t, err)
	p.Link.B.Chain = chain
	p.Link.B.Sender, err = ibcclient.NewAccount(chain, ibcclienttest.Key(0), ibcclient.AccountOptions{})
	require.NoError(t, err)

	began := p.B.WaitBlocks(1)
	var told, arrived atomic.Bool
	p.Relay(p.Link, relay.Options{Report: func(direction ibcclient.Direction, delivered int, err error) {
		if direction.To.Chain == chain && (delivered > 0 || errors.Is(err, channeltypes.ErrRedundantTx)) {
			height, _ := p.B.Height(context.WithoutCancel(t.Context()))
			assert.GreaterOrEqual(t, height, began+20, "a rival may just be slow")
			arrived.CompareAndSwap(false, delivered > 0)
			told.Store(true)
		}
	}})
	require.Eventually(t, told.Load, ibcclienttest.Patience, ibcclienttest.BlockTime, "it says nothing")
	return arrived.Load()
}

// stuckAtFirstEndpoint sends three packets to a chain that has two endpoints.
func stuckAtFirstEndpoint(t *testing.T) (*ibcclienttest.Pair, ibcclient.Channel) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, 3)
	p.A.WaitBlocks(2)

	var err error
	p.Link.B.Chain, err = ibcclient.Dial(p.B.ID(), stuckBefore(t, p.B.RPC), p.B.RPC)
	require.NoError(t, err)
	p.Link.B.Sender, err = ibcclient.NewAccount(p.Link.B.Chain, ibcclienttest.Key(0), ibcclient.AccountOptions{})
	require.NoError(t, err)
	return p, channel
}

// stuckBefore returns the address of an endpoint that finds every transaction redundant.
func stuckBefore(t *testing.T, rpc string) string {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: rpc})
	stuck := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call rpctypes.RPCRequest
		if json.Unmarshal(body, &call) != nil || call.Method != "broadcast_tx_sync" {
			r.Body = io.NopCloser(bytes.NewReader(body))
			node.ServeHTTP(w, r)
			return
		}
		refusal := coretypes.ResultBroadcastTx{Codespace: channeltypes.ErrRedundantTx.Codespace(), Code: channeltypes.ErrRedundantTx.ABCICode()}
		assert.NoError(t, json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(call.ID, refusal)))
	}))
	t.Cleanup(stuck.Close)
	return stuck.URL
}
