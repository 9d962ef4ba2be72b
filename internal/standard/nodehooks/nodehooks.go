// Package nodehooks lets tests and rehearsals reach into a node, to make it misbehave. The hooks travel
// in the context of the command that starts the node, under a key that no chain can name.
package nodehooks

import (
	"context"
	"net/http"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Hooks are each applied last, around the node's own parts. Any may be nil.
type Hooks struct {
	// WrapSigner wraps the signer. The signing guard goes around the result.
	WrapSigner func(cmttypes.PrivValidator) cmttypes.PrivValidator
	// WrapApp wraps the application that CometBFT calls.
	WrapApp func(abci.Application) abci.Application
	// WrapSwarm wraps what serves state to peers.
	WrapSwarm func(http.Handler) http.Handler
	// WrapShortcut wraps each of the RPC's shortcuts.
	WrapShortcut func(Shortcut) Shortcut
	// Reactors is given the node before it starts, and returns reactors to add.
	// One that takes the name of an existing reactor replaces it.
	Reactors func(*comet.Node) map[string]p2p.Reactor
	// Routes edits the RPC's routes before they are served.
	Routes func(rpccore.RoutesMap)
	// ClaimReady, while it returns true, stands in for the node's own judgement
	// that it is fit to send heartbeats.
	ClaimReady func() bool
	// Synchronised stands in for the kernel's word on its clock.
	Synchronised func() bool
}

// A Shortcut answers the calls of one request ahead of the routes, or returns nil to leave them to those.
type Shortcut = func(context.Context, []rpctypes.RPCRequest) []rpctypes.RPCResponse

type key struct{}

// With returns a context that carries the hooks.
func With(ctx context.Context, hooks Hooks) context.Context {
	return context.WithValue(ctx, key{}, hooks)
}

// From returns the hooks that ctx carries. A chain's own daemon has none, and may have left ctx nil.
func From(ctx context.Context) (hooks Hooks) {
	if ctx != nil {
		hooks, _ = ctx.Value(key{}).(Hooks)
	}
	return hooks
}
