//go:build slow

package relayer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/lab/rehearsal/scenario"
)

type unreachable struct{ ibcclient.Submitter }

func (unreachable) Submit(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error) {
	return nil, errors.New("unreachable")
}

// Hermes judges a channel by its first uncleared packet alone. If that one was received and awaits
// its acknowledgement, Hermes does not see those behind it.
func TestHermesDeliversWhatWasSentWhileItWasStopped(t *testing.T) {
	t.Run("by itself", func(t *testing.T) { require.Empty(t, startHermesLate(t, false)) })
	t.Run("behind a packet that awaits its acknowledgement", func(t *testing.T) { t.Log(startHermesLate(t, true)) })
}

// startHermesLate sends two packets before Hermes starts, and requires it to clear both. It returns what the relayer logged.
func startHermesLate(t *testing.T, firstIsReceived bool) string {
	t.Parallel()
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := pair.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer, payee := pair.A.NewAccount(), pair.B.NewAccount().Address()
	arrived := func() int64 { return pair.B.Balance(payee, ibcclienttest.Voucher(channel.B)) }
	send := func() {
		_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(channel.A, payer.Address(), payee, time.Hour))
		require.NoError(t, err)
	}

	send()
	if firstIsReceived {
		pair.Link.A.Sender = unreachable{pair.Link.A.Sender}
		stop := pair.Relay(pair.Link, relay.Options{})
		require.Eventually(t, func() bool { return arrived() == 1 }, ibcclienttest.Patience, watchEvery)
		stop()
	}
	send()
	pair.A.WaitBlocks(2)
	require.Equal(t, 2, pair.A.Uncleared(channel.A))

	r := hermesFor(t, pair, pair.A.RPC)
	var log bytes.Buffer
	r.log = slog.New(slog.NewTextHandler(&log, nil))
	cleared := func(context.Context) bool { return pair.A.Uncleared(channel.A) == 0 }
	ctx, cancel := context.WithTimeout(t.Context(), ibcclienttest.Patience)
	defer cancel()
	require.NoError(t, runUntil(ctx, r.work, cleared))
	require.EqualValues(t, 2, arrived())
	require.True(t, cleared(ctx))
	return log.String()
}

func hermesFor(t *testing.T, pair *ibcclienttest.Pair, rpcOfA string) *relayer {
	reach := func(c *ibcclienttest.Chain, rpc string) Chain {
		return Chain{ID: c.ID(), RPC: rpc, GRPC: c.ServeGRPC(), GasPrice: "0.001" + ibcclienttest.Denom}
	}
	r, err := newRelayer(Config{
		Style: scenario.Hermes, Key: ibcclienttest.Key(0).Key, Hermes: "../../../.tools/hermes", Home: t.TempDir(), REST: testport.Reserve(t),
		Chain: reach(pair.A, rpcOfA), Links: []Link{{Chain: reach(pair.B, pair.B.RPC), ConnectionID: pair.Link.A.ConnectionID}},
	})
	require.NoError(t, err)
	return r
}

// startHermes returns once Hermes has settled a first packet, with a way to send another.
func startHermes(t *testing.T, pair *ibcclienttest.Pair, rpcOfA string) (channel ibcclient.Channel, send func()) {
	channel, err := pair.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer, r := pair.A.NewAccount(), hermesFor(t, pair, rpcOfA)
	send = func() {
		_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(channel.A, payer.Address(), payer.Address(), time.Hour))
		require.NoError(t, err)
	}
	send() // before it starts, since it would miss one that came between its scan and its subscription
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, runUntil(t.Context(), r.work, func(context.Context) bool { return false })) })
	pair.A.WaitCleared(channel.A)
	return channel, send
}

// These are ibc-go's own chains, with none of our node. They make over five blocks a second, and keep 100 states.
// So the channel's worker falls further behind with every block.
func TestHermesKeepsUpWithAQuickChain(t *testing.T) {
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, send := startHermes(t, pair, pair.A.RPC)
	for range 20 {
		send()
		pair.A.WaitBlocks(20)
	}
	pair.A.WaitCleared(channel.A)
}

// A websocket ends with its node, as when the old validators leave. Hermes is never told of the packets that are sent until it has another.
func TestHermesDeliversAPacketWhoseEventItMissed(t *testing.T) {
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	connected, cut := context.WithCancel(t.Context())
	defer cut()
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: pair.A.RPC})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/websocket" {
			r = r.WithContext(connected)
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	channel, send := startHermes(t, pair, proxy.Listener.Addr().String())
	cut()
	send()
	pair.A.WaitCleared(channel.A)
}
