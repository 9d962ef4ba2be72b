package ibcclient_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestBatchesGiveTheSameProofsOrNone(t *testing.T) {
	t.Parallel()
	honest := ibcclienttest.Start(t, "alder-1")
	honest.KeepAllStates()
	tip, err := honest.LightBlock(t.Context(), honest.WaitBlocks(3)-1)
	require.NoError(t, err)
	keys, want := [][]byte{[]byte("nextClientSequence")}, map[string]ibcclient.Proven{}
	for i := range 24 {
		keys = append(keys, fmt.Append(nil, "absent ", i))
	}
	for _, key := range keys {
		want[string(key)], err = honest.Prove(t.Context(), tip, exported.StoreKey, key)
		require.NoError(t, err)
	}
	for name, c := range map[string]struct {
		change func([]rpctypes.RPCResponse) any
		proven int
	}{
		"as it is":         {func(a []rpctypes.RPCResponse) any { return a }, 25},
		"a key is denied":  {func(a []rpctypes.RPCResponse) any { a[0].Result = a[1].Result; return a }, 15},
		"one is missing":   {func(a []rpctypes.RPCResponse) any { return a[1:] }, 0},
		"one has no proof": {func(a []rpctypes.RPCResponse) any { a[1].Result = []byte("{}"); return a }, 0},
		"none are taken":   {func([]rpctypes.RPCResponse) any { return rpctypes.RPCInvalidRequestError(nil, http.ErrNotSupported) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int64
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				requests.Add(1)
				response, err := http.Post("http://"+honest.RPC, "application/json", r.Body)
				if err != nil {
					return
				}
				defer response.Body.Close()
				var answers []rpctypes.RPCResponse
				if json.NewDecoder(response.Body).Decode(&answers) == nil {
					_ = json.NewEncoder(w).Encode(c.change(answers))
				}
			}))
			t.Cleanup(proxy.Close)
			chain, err := ibcclient.Dial(honest.ID(), proxy.URL)
			require.NoError(t, err)

			found := chain.ProveMany(t.Context(), tip, exported.StoreKey, keys)
			require.Len(t, found, c.proven)
			require.Subset(t, want, found)
			require.LessOrEqual(t, requests.Swap(0), int64(3))
			chain.ProveMany(t.Context(), tip, exported.StoreKey, keys)
			require.Equal(t, c.proven == len(keys), requests.Load() > 0, "an endpoint that fails a batch is spared the next")
		})
	}
}
