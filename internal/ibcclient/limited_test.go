package ibcclient_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestWorkOfSeveralCallsGetsThroughAServerThatLimitsItsCallers(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	var calls atomic.Int32
	limited := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1)%2 == 0 {
			http.Error(w, "slow down", http.StatusTooManyRequests)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.RPC}).ServeHTTP(w, r)
	}))
	t.Cleanup(limited.Close)
	chain, err := ibcclient.Dial(node.ID(), limited.URL)
	require.NoError(t, err)
	_, err = chain.Tip(t.Context())
	require.NoError(t, err)
}
