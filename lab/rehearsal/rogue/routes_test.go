package rogue

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/libs/log"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/behaviour"
)

var trueAppHash = tmhash.Sum(nil)

func honestRoutes() rpccore.RoutesMap {
	return rpccore.RoutesMap{"header": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultHeader, error) {
		if *height != 7 {
			return nil, errors.New("pruned")
		}
		return &coretypes.ResultHeader{Header: &types.Header{Height: 7, AppHash: trueAppHash}}, nil
	}, "height")}
}

func serve(t *testing.T, routes rpccore.RoutesMap) string {
	t.Helper()
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, routes, log.NewNopLogger())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func requireLiesOnlyOnceTold(t *testing.T, url string, tell func()) {
	t.Helper()
	client, err := rpchttp.New(url, "/websocket")
	require.NoError(t, err)
	truthful := func() bool {
		answer, err := client.Header(t.Context(), new(int64(7)))
		require.NoError(t, err)
		return string(answer.Header.AppHash) == string(trueAppHash)
	}
	require.True(t, truthful())
	tell()
	require.Eventually(t, func() bool { return !truthful() }, time.Minute, time.Millisecond)
	_, err = client.Header(t.Context(), new(int64(1)))
	require.ErrorContains(t, err, "pruned")
}

func TestARogueServesFalseHeaders(t *testing.T) {
	var lying atomic.Bool
	routes := honestRoutes()
	lieOn(routes, "header", lying.Load, func(r *coretypes.ResultHeader) *types.Header { return r.Header })
	requireLiesOnlyOnceTold(t, serve(t, routes), func() { lying.Store(true) })
}

func TestSoDoesTheFrontOfAStockNode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "behaviour")
	accomplice := Accomplice{RPC: strings.TrimPrefix(serve(t, honestRoutes()), "http://"), Behaviour: behaviour.Watch(path)}
	front := httptest.NewServer(accomplice.Front())
	defer front.Close()
	requireLiesOnlyOnceTold(t, front.URL, func() { require.NoError(t, behaviour.Write(path, behaviour.Behaviour{Lie: true})) })
}
