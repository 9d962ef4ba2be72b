package api

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

// JoiningRoutes are those of a node with no state: it says how it is getting on, and refuses the rest.
func JoiningRoutes(h *home.Home, status func() nodestatus.Status) rpc.Routes {
	answer := func(method string) (any, error) {
		switch method {
		case "health":
			return &coretypes.ResultHealth{}, nil
		case "status":
			return &coretypes.ResultStatus{
				NodeInfo: p2p.DefaultNodeInfo{DefaultNodeID: h.Key.ID(), Network: h.Genesis.ChainID, Moniker: h.Comet.Moniker},
				SyncInfo: coretypes.SyncInfo{CatchingUp: true},
			}, nil
		case nodestatus.Route:
			return new(status()), nil
		default:
			return nil, fmt.Errorf("%w: this node has no state yet", tip.ErrCatchingUp)
		}
	}
	routes := rpccore.RoutesMap{nodestatus.Route: StatusRoute(status)}
	for name := range new(rpccore.Environment).GetRoutes() {
		routes[name] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*json.RawMessage, error) {
			result, err := answer(name)
			return new(rpctypes.NewRPCSuccessResponse(nil, result).Result), err
		}, "")
	}
	// CometBFT would count a call's parameters before it reached a refusal, and its "invalid params" would be taken as final.
	whateverTheParameters := func(_ context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
		for _, call := range calls {
			result, err := answer(call.Method)
			answers = append(answers, rpc.Answer(call, result, err))
		}
		return answers
	}
	return rpc.Routes{Stock: routes, Shortcuts: []rpc.Shortcut{whateverTheParameters}}
}

// StatusRoute is [nodestatus.Route].
func StatusRoute(status func() nodestatus.Status) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(*rpctypes.Context) (*nodestatus.Status, error) { return new(status()), nil }, "")
}

// Stage is how far a node with a state is, by its own account.
// A stall waits for validators to be ready, so a third's word of one will do here. No answer about the state rests on the stage.
func Stage(now tip.Snapshot, archiveIsComplete bool) nodestatus.Stage {
	caughtUp := now.Standing == tip.Current || now.Stalled()
	switch {
	case !caughtUp || now.Height == 0: // before the first block, no quorum has signed for any state
		return nodestatus.CatchingUp
	case !archiveIsComplete:
		return nodestatus.FillingArchive
	default:
		return nodestatus.Ready
	}
}
