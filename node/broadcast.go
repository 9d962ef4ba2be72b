package node

import (
	"context"
	"net/http"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/node/pool"
)

// broadcastRoute is broadcast_tx_sync, but for not saying yes until a peer holds the transaction
// too, so that it is not lost with this node. All the calls of a batch wait together.
func (f *follower) broadcastRoute(env *rpccore.Environment) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
		result, err := env.BroadcastTxSync(call, tx)
		if err != nil || result.Code != 0 {
			return result, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), f.config.ShareWait)
		beforeReplying(call, func() {
			defer cancel()
			f.gossip.AwaitShared(ctx, pool.IDOf(tx))
		})
		return result, nil
	}, "tx")
}

// heldReply is a reply that is not begun until some waits are over.
type heldReply struct {
	http.ResponseWriter
	waits []func()
}

type heldReplyKey struct{}

// holdReplies lets a handler's routes use beforeReplying.
func holdReplies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := &heldReply{ResponseWriter: w}
		defer reply.release()
		next.ServeHTTP(reply, r.WithContext(context.WithValue(r.Context(), heldReplyKey{}, reply)))
	})
}

func beforeReplying(call *rpctypes.Context, wait func()) {
	if reply, ok := call.Context().Value(heldReplyKey{}).(*heldReply); ok {
		reply.waits = append(reply.waits, wait)
	} else { // on a websocket
		wait()
	}
}

func (r *heldReply) WriteHeader(status int) {
	r.release()
	r.ResponseWriter.WriteHeader(status)
}

func (r *heldReply) release() {
	for _, wait := range r.waits {
		wait()
	}
	r.waits = nil
}
