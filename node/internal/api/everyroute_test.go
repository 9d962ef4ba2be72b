package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
)

// nothing is any request with no fields.
type nothing struct{}

func (*nothing) Reset()                   {}
func (*nothing) String() string           { return "" }
func (*nothing) ProtoMessage()            {}
func (*nothing) Marshal() ([]byte, error) { return nil, nil }

// The node has no chain here, so a call that got past its turn would fail with Internal.
func TestEveryMethodOfAnApplicationWaitsForATurnBeforeAnyWork(t *testing.T) {
	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), simtestutil.NewAppOptionsWithFlagHome(t.TempDir()))
	require.NoError(t, err)
	encoding := larkspur.Encoding()
	clientCtx := client.Context{}.WithInterfaceRegistry(encoding.InterfaceRegistry).WithTxConfig(encoding.TxConfig)
	a := New(&home.Home{Log: log.NewNopLogger(), ServerCtx: server.NewDefaultContext()}, nil, nil)
	a.home.SDK.GRPC.Address = "localhost:0"
	app.RegisterTxService(clientCtx)
	app.RegisterTendermintService(clientCtx)
	app.RegisterNodeService(clientCtx, a.home.SDK)
	none := fair.NewTurns(0, time.Hour)
	a.limits = &limits{large: none, largest: none, searches: none, lookups: none, simulations: none, queries: none, routes: none}
	s, clientCtx, err := a.newGRPC(clientCtx, app)
	require.NoError(t, err)
	defer clientCtx.GRPCClient.Close()

	walked := 0
	for service, info := range s.GetServiceInfo() {
		for _, method := range info.Methods {
			name := "/" + service + "/" + method.Name
			if name == BroadcastTx || strings.HasPrefix(name, "/grpc.reflection.") || strings.HasPrefix(name, "/cosmos.base.reflection.v2alpha1.") {
				continue // these have room in the mempool, and turns in [unread.interceptors]
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			err := clientCtx.GRPCClient.Invoke(ctx, name, &nothing{}, &nothing{})
			cancel()
			require.Equal(t, codes.DeadlineExceeded, status.Code(err), "%s: %v", name, err)
			walked++
		}
	}
	require.Greater(t, walked, 100)

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	own := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("an application's own route has run with no turn") })
	a.limits.inTurn(own, func(*http.Request) bool { return true }).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/own", nil))
}

func TestHoweverManyCallsComeAndHoweverSlowOnlyFewRunAndOneAddressLeavesRoom(t *testing.T) {
	for method, most := range map[string]struct{ ofOne, ofAll int64 }{
		GetTx: {4, 8}, txService + "GetBlockWithTxs": {4, 8}, cometService + "GetBlockByHeight": {4, 8}, Simulate: {4, 8}, "/a.chains.own/Query": {16, 256},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx := newLimits(), t.Context()
			var running atomic.Int64
			ask := func(address string, calls int) int64 {
				for range calls {
					go l.within(ctx, fair.ClientAt(address+":1"), method, nil, func(context.Context, []byte) ([]byte, error) { //nolint:errcheck // none ends
						running.Add(1)
						<-ctx.Done()
						return nil, nil
					})
				}
				time.Sleep(2 * time.Minute)
				return running.Load()
			}
			require.Equal(t, most.ofOne, ask("8.0.0.1", 300), method)
			require.Equal(t, most.ofOne+1, ask("8.0.0.2", 1), method)
			for _, last := range "123456789" {
				ask("8.0.1."+string(last), 20)
				ask("8.0.2."+string(last), 20)
			}
			require.Equal(t, most.ofAll, running.Load(), method)
		})
	}
}
