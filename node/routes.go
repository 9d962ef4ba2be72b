package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// serveJoining is for a server that is not listening yet.
func (n *node) serveJoining() {
	n.rpc.serve(n.comet.RPC, n.joiningRoutes(), nil, n.cometLog)
	handler := withoutParameters(*n.rpc.handler.Load())
	n.rpc.handler.Store(&handler)
}

// joiningRoutes are those of a node with no state: it says how it is getting on, and refuses the rest.
func (n *node) joiningRoutes() rpccore.RoutesMap {
	env := &rpccore.Environment{}
	routes := env.GetRoutes()
	for name := range routes {
		routes[name] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*struct{}, error) {
			return nil, fmt.Errorf("%w: this node has no state yet", ErrCatchingUp)
		}, "")
	}
	routes["health"] = rpcserver.NewRPCFunc(env.Health, "")
	routes["status"] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultStatus, error) {
		return &coretypes.ResultStatus{
			NodeInfo: p2p.DefaultNodeInfo{DefaultNodeID: n.key.ID(), Network: n.genesis.ChainID, Moniker: n.comet.Moniker},
			SyncInfo: coretypes.SyncInfo{CatchingUp: true},
		}, nil
	}, "")
	routes[StatusRoute] = n.statusRoute()
	return routes
}

// withoutParameters takes them out of every call. CometBFT would count them before it
// reached a refusal, and its "invalid params" would be taken as final.
func withoutParameters(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // what is cut short will not parse
		var calls []rpctypes.RPCRequest
		if json.Unmarshal(body, &calls) == nil || json.Unmarshal(slices.Concat([]byte("["), body, []byte("]")), &calls) == nil && len(calls) > 0 {
			for i := range calls {
				calls[i].Params = json.RawMessage("{}")
			}
			body, _ = json.Marshal(calls) // a batch of one is answered as a single call
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
}

// routes are CometBFT's own, but for a catching_up that can be believed.
func (f *follower) routes(env *rpccore.Environment) rpccore.RoutesMap {
	routes := env.GetRoutes()
	if f.comet.RPC.Unsafe {
		env.AddUnsafeRoutes(routes)
	}
	if f.archive != nil {
		f.archive.Serve(routes, env)
	}
	routes["status"] = rpcserver.NewRPCFunc(func(ctx *rpctypes.Context) (*coretypes.ResultStatus, error) {
		catchingUp := !f.caughtUp() // judged first, so that the height is no older than the judgement
		status, err := env.Status(ctx)
		if err == nil {
			status.SyncInfo.CatchingUp = catchingUp
			if f.indexes() {
				status.NodeInfo.Other.TxIndex = "on"
			}
		}
		return status, err
	}, "")
	routes["broadcast_tx_sync"] = f.broadcastRoute()
	routes[StatusRoute] = f.statusRoute()
	return routes
}

func (n *node) statusRoute() *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(*rpctypes.Context) (*Status, error) {
		status := n.status()
		return &status, nil
	}, "")
}
