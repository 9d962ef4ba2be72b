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

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
)

// Each search by sequence has a stock index read the channel's whole history.
func TestABacklogIsFoundByHeight(t *testing.T) {
	t.Parallel()
	const packets = 300
	p, channel := unrelayed(t, packets)
	p.A.WaitBlocks(5)

	var bySequence atomic.Int64
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.A.RPC})
	counter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("send_packet.packet_sequence")) {
			bySequence.Add(1)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(counter.Close)
	var err error
	p.Link.A.Chain, err = ibcclient.Dial(p.A.ID(), counter.URL)
	require.NoError(t, err)

	p.Relay(p.Link, relay.Options{MaxBatch: 20})
	p.A.WaitCleared(channel.A)
	require.EqualValues(t, 2, bySequence.Load(), "the first and the last")
}
