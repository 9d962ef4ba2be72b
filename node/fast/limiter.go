package fast

import (
	"context"
	"runtime"
	"sync"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/rpc"
)

// longestTurn keeps a request that is stuck from holding up the others.
const longestTurn = 250 * time.Millisecond

// limitBroadcasts answers requests that are all broadcasts, and works on only a few of them at once. Go shares
// the cores equally among goroutines and one goroutine executes the blocks, so a crowd of clients would
// leave it next to nothing, just when it has the most to do.
func limitBroadcasts(broadcast func(ctx context.Context, requests []request, beforeWaiting func()) []verdict) rpc.Shortcut {
	turns := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	return func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		requests := broadcastsOf(calls)
		if requests == nil {
			return nil
		}
		select {
		case turns <- struct{}{}:
		case <-ctx.Done():
			return []rpctypes.RPCResponse{} // the client has gone
		}
		endTurn := sync.OnceFunc(func() { <-turns })
		defer endTurn()
		defer time.AfterFunc(longestTurn, endTurn).Stop()

		verdicts := broadcast(ctx, requests, endTurn)
		endTurn()
		answers := make([]rpctypes.RPCResponse, len(calls))
		for i, call := range calls {
			result, err := verdicts[i]()
			answers[i] = rpc.Answer(call, result, err)
		}
		return answers
	}
}

// broadcastsOf returns nil unless every call is a well-formed broadcast.
func broadcastsOf(calls []rpctypes.RPCRequest) (requests []request) {
	for _, call := range calls {
		var r request
		if call.Method != broadcastMethod || !rpc.Params(call, "tx,hasty", &r.tx, &r.hasty) && !rpc.Params(call, "tx", &r.tx) {
			return nil
		}
		requests = append(requests, r)
	}
	return requests
}
