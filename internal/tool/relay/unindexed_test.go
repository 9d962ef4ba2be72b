package relay_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// unindexed reaches a chain through an endpoint at which no search finds a packet, or, as at a node of ours that lacks old blocks, every search fails.
func unindexed(t *testing.T, chain *ibcclienttest.Chain, fails bool) *ibcclient.Chain {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: chain.RPC})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if fails {
			body = bytes.ReplaceAll(body, []byte(`_search"`), []byte(`_refused"`))
			r.ContentLength = int64(len(body))
		}
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(".packet_"), []byte(".pocket_"))))
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	reached, err := ibcclient.Dial(chain.ID(), proxy.URL)
	require.NoError(t, err)
	return reached
}

func TestPacketsOfABlockThatWasNeverIndexedAreSettled(t *testing.T) {
	t.Parallel()
	settle := func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel, fails bool) {
		p.A.KeepAllStates()
		p.B.KeepAllStates()
		alice, bob := p.A.NewAccount(), p.B.NewAccount()
		send(t, alice, channel.A, bob.Address(), 3, never)
		p.Link.A.Chain, p.Link.B.Chain = unindexed(t, p.A, fails), unindexed(t, p.B, fails)
		p.Relay(p.Link, relay.Options{})
		p.A.WaitCleared(channel.A)
		require.EqualValues(t, 3, p.B.Balance(bob.Address(), ibcclienttest.Voucher(channel.B)))
	}
	t.Run("on a channel", func(t *testing.T) {
		t.Parallel()
		p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
		channel, err := p.Link.OpenTransfer(t.Context())
		require.NoError(t, err)
		settle(t, p, channel, false)
	})
	t.Run("by IBC v2", func(t *testing.T) {
		t.Parallel()
		p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
		settle(t, p, p.Link.Clients(), false)
	})
	t.Run("where searches fail", func(t *testing.T) {
		t.Parallel()
		p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
		channel, err := p.Link.OpenTransfer(t.Context())
		require.NoError(t, err)
		settle(t, p, channel, true)
	})
}

func TestAPacketIsCarriedThoughEverySearchTimesOut(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	p.A.KeepAllStates()
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.A.RPC})
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte(`_search"`)) {
			<-r.Context().Done()
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	alice := p.A.NewAccount()
	send(t, alice, channel.A, alice.Address(), 3, never)
	p.Link.A.Chain, err = ibcclient.Dial(p.A.ID(), slow.URL)
	require.NoError(t, err)
	p.Relay(p.Link, relay.Options{})
	p.A.WaitCleared(channel.A)
}
