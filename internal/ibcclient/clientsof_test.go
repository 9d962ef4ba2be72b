package ibcclient_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// hostOfClients starts a chain with so many clients of itself.
func hostOfClients(t *testing.T, count int) (host *ibcclienttest.Chain, ids []string) {
	host = ibcclienttest.Start(t, "alder-1")
	account := host.NewAccount()
	for range count {
		id, err := ibcclient.CreateClient(t.Context(), account, host.Chain, ibcclient.ClientOptions{})
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return host, ids
}

// meddledWith reaches a chain through an endpoint that may answer a request itself.
func meddledWith(t *testing.T, chain *ibcclienttest.Chain, answers func(w http.ResponseWriter, request []byte) bool, further ...string) *ibcclient.Chain {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		if answers(w, request) {
			return
		}
		if response, err := http.Post("http://"+chain.RPC, "application/json", bytes.NewReader(request)); assert.NoError(t, err) {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(server.Close)
	meddled, err := ibcclient.Dial(chain.ID(), append([]string{server.URL}, further...)...)
	require.NoError(t, err)
	return meddled
}

func answerWith(t *testing.T, w io.Writer, request, value []byte) {
	var call struct{ ID int }
	assert.NoError(t, json.Unmarshal(request, &call))
	_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"result":{"response":{"value":%q}}}`, call.ID, base64.StdEncoding.EncodeToString(value))
}

func asksFor(request []byte, key string) bool {
	return bytes.Contains(bytes.ToLower(request), []byte(hex.EncodeToString([]byte(key))))
}

func TestLookingForClientsReadsEachOnceAndScansNoHeaders(t *testing.T) {
	t.Parallel()
	host, ids := hostOfClients(t, 12)
	var lookups atomic.Int64
	chain := meddledWith(t, host, func(_ http.ResponseWriter, request []byte) bool {
		assert.NotContains(t, string(request), "ClientStates")
		if asksFor(request, "/clientState") {
			lookups.Add(1)
		}
		return false
	})
	found, err := chain.ClientsOf(t.Context(), host.ID())
	require.NoError(t, err)
	require.Equal(t, ids, found)
	require.EqualValues(t, len(ids), lookups.Load())
}

func TestAClientThatAnEndpointFailedToGiveOrDeniedIsFoundLater(t *testing.T) {
	t.Parallel()
	host, ids := hostOfClients(t, 2)
	var failing, denying atomic.Bool
	chain := meddledWith(t, host, func(w http.ResponseWriter, request []byte) bool {
		switch {
		case !asksFor(request, ids[1]):
			return false
		case failing.Load():
			http.Error(w, "busy", http.StatusTooManyRequests)
		case denying.Load():
			answerWith(t, w, request, nil)
		}
		return failing.Load() || denying.Load()
	})

	failing.Store(true)
	_, err := chain.ClientsOf(t.Context(), host.ID())
	require.ErrorContains(t, err, "not all of the 2 clients")

	denying.Store(true)
	failing.Store(false)
	found, err := chain.ClientsOf(t.Context(), host.ID())
	require.NoError(t, err)
	require.Equal(t, ids[:1], found)

	denying.Store(false)
	require.Eventually(t, func() bool {
		found, err := chain.ClientsOf(t.Context(), host.ID())
		return err == nil && len(found) == len(ids)
	}, time.Minute, 20*time.Millisecond)
}

func TestAClientThatOneEndpointDeniesIsListedOnAnothersWord(t *testing.T) {
	t.Parallel()
	host, ids := hostOfClients(t, 1)
	chain := meddledWith(t, host, func(w http.ResponseWriter, request []byte) bool {
		if asksFor(request, ids[0]) {
			answerWith(t, w, request, nil)
		}
		return asksFor(request, ids[0])
	}, host.RPC)
	for endpoint, want := range [][]string{{}, ids} {
		found, err := chain.ClientsOf(chain.Only(t.Context(), endpoint), host.ID())
		require.NoError(t, err)
		require.Equal(t, want, found)
	}
}

func TestANameThatNoChainCanHaveIsNotRemembered(t *testing.T) {
	t.Parallel()
	host, ids := hostOfClients(t, 1)
	name := strings.Repeat("a", 1<<20)
	packed, err := codectypes.NewAnyWithValue(&ibctm.ClientState{ChainId: name})
	require.NoError(t, err)
	stored, err := packed.Marshal()
	require.NoError(t, err)
	chain := meddledWith(t, host, func(w http.ResponseWriter, request []byte) bool {
		if asksFor(request, ids[0]) {
			answerWith(t, w, request, stored)
		}
		return asksFor(request, ids[0])
	})
	found, err := chain.ClientsOf(t.Context(), name)
	require.NoError(t, err)
	require.Empty(t, found)
}
