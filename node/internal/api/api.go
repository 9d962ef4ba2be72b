// Package api is what clients reach: CometBFT's RPC, and the SDK's gRPC and REST. One gate (gate.go) stands before all three.
//
// Broadcasts, lookups and searches belong to other parts, which plug in through [API.Extend] and [Intercept].
package api

import (
	"net/http"
	"sync/atomic"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"

	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// API is put together before it serves, and does not change afterwards.
type API struct {
	home *home.Home
	tip  *tip.Tip
	env  *rpccore.Environment
	// services is what the SDK's services ask.
	services client.Context

	leaving      atomic.Bool
	limits       *limits
	polls        polls
	extensions   []Extension
	interceptors map[string][]interceptor // by method, outermost first
}

// New is for a node that has a state. env reaches CometBFT's parts, with no gate.
func New(h *home.Home, chain *tip.Tip, env *rpccore.Environment) *API {
	a := &API{home: h, tip: chain, env: env, limits: newLimits(), polls: newPolls(), interceptors: map[string][]interceptor{}}
	Intercept(a, ABCIQuery, a.gateABCIQuery)
	Intercept(a, Simulate, asBytes)
	a.gateBlocks()
	return a
}

// An Extension is a part's share of what is served. Any field may be nil.
type Extension struct {
	// Env puts the part in the place of one of CometBFT's, before the routes are built. The gate then goes in front of it.
	Env func(*rpccore.Environment)
	// Routes adds to the RPC, or replaces a route. env is the gated one.
	Routes func(routes *rpc.Routes, env *rpccore.Environment)
	// Params takes the place of CometBFT's handler of consensus_params, behind that route's own gate.
	Params func(env *rpccore.Environment, height *int64) (*coretypes.ResultConsensusParams, error)
	// REST comes before the gateway, which gives a broadcast to no interceptor.
	REST func(server *sdkapi.Server, next http.Handler) http.Handler
}

// Extend applies extensions in the order in which they are given.
func (a *API) Extend(extensions ...Extension) { a.extensions = append(a.extensions, extensions...) }
