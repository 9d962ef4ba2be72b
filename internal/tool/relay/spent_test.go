package relay_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	icatypes "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// counting reaches a chain through a proxy, which counts the requests that have a word in them.
func counting(t *testing.T, chain *ibcclienttest.Chain, word string) (*ibcclient.Chain, *atomic.Int64) {
	count, forward := new(atomic.Int64), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: chain.RPC})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(word)) {
			count.Add(1)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	counted, err := ibcclient.Dial(chain.ID(), proxy.URL)
	require.NoError(t, err)
	return counted, count
}

func TestAChannelThatIsClosedAndClearedIsNotReadInEveryPass(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	owner := p.A.NewAccount()
	channel, err := p.Link.OpenInterchainAccount(t.Context(), owner)
	require.NoError(t, err)
	_, err = owner.Submit(t.Context(), icacontroller.NewMsgSendTx(owner.Address(), p.Link.A.ConnectionID, uint64(time.Millisecond),
		icatypes.InterchainAccountPacketData{Type: icatypes.EXECUTE_TX, Data: []byte{1}}))
	require.NoError(t, err)
	waitPast(t, p.B, time.Millisecond)
	stop := p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool {
		far, err := p.B.Channel(t.Context(), channel.B)
		return err == nil && far.State == channeltypes.CLOSED
	}, ibcclienttest.Patience, ibcclienttest.BlockTime)
	stop()
	p.B.WaitBlocks(2) // until a header proves it

	counted, reads := counting(t, p.A, "PacketCommitments")
	link, passes := *p.Link, new(atomic.Int64)
	link.A.Chain = counted
	p.Relay(&link, relay.Options{Report: func(ibcclient.Direction, int, error) { passes.Add(1) }})
	require.Eventually(t, func() bool { return passes.Load() >= 20 }, ibcclienttest.Patience, ibcclienttest.BlockTime)
	require.EqualValues(t, 1, reads.Load())
}

func TestChannelsAreListedInFewPassesAndANewOneIsFound(t *testing.T) {
	t.Parallel()
	p, _ := startOpen(t)
	counted, listings := counting(t, p.A, "ConnectionChannels")
	link := *p.Link
	link.A.Chain = counted
	var spared atomic.Bool
	var passes atomic.Int64
	p.Relay(&link, relay.Options{Report: func(ibcclient.Direction, int, error) { spared.CompareAndSwap(false, passes.Add(1) > 2*listings.Load()) }})
	require.Eventually(t, spared.Load, ibcclienttest.Patience, ibcclienttest.BlockTime)

	rival := p.Rival()
	channel, err := rival.OpenTransfer(t.Context())
	require.NoError(t, err)
	send(t, p.A.NewAccount(), channel.A, newcomer(0), 1, never)
	p.A.WaitCleared(channel.A)
}
