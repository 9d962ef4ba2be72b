package rogue

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/standard/nodehooks"
)

// lieOnRoutes falsifies every header that the node serves by height.
func lieOnRoutes(routes rpccore.RoutesMap, lying func() bool) {
	lieOn(routes, "commit", lying, func(r *coretypes.ResultCommit) *types.Header { return r.Header })
	lieOn(routes, "header", lying, func(r *coretypes.ResultHeader) *types.Header { return r.Header })
	lieOn(routes, "block", lying, func(r *coretypes.ResultBlock) *types.Header {
		if r.Block == nil {
			return nil
		}
		return &r.Block.Header
	})
}

// unlessAboutBlocks keeps a fast node from answering with the true block that it has encoded for others.
func unlessAboutBlocks(honest nodehooks.Shortcut) nodehooks.Shortcut {
	return func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		if calls[0].Method == "block" || calls[0].Method == "header" {
			return nil
		}
		return honest(ctx, calls)
	}
}

// lieOn wraps a route. CometBFT lets one be called only through a server, so it has one of its own, in memory.
func lieOn[Result any](routes rpccore.RoutesMap, name string, lying func() bool, header func(*Result) *types.Header) {
	honest := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(honest, rpccore.RoutesMap{name: routes[name]}, log.NewNopLogger())
	routes[name] = rpcserver.NewRPCFunc(func(call *rpctypes.Context, height *int64) (*Result, error) {
		url := "/" + name
		if height != nil {
			url += fmt.Sprint("?height=", *height)
		}
		reply := httptest.NewRecorder()
		honest.ServeHTTP(reply, httptest.NewRequestWithContext(call.Context(), http.MethodGet, url, nil))

		var response rpctypes.RPCResponse
		if err := json.Unmarshal(reply.Body.Bytes(), &response); err != nil {
			return nil, err
		}
		if response.Error != nil {
			return nil, errors.New(response.Error.Data)
		}
		result := new(Result)
		if err := cmtjson.Unmarshal(response.Result, result); err != nil {
			return nil, err
		}
		if h := header(result); h != nil && lying() {
			h.AppHash = flipped(h.AppHash)
		}
		return result, nil
	}, "height")
}
