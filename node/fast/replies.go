package fast

import (
	"context"
	"sync"
	"sync/atomic"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
)

const (
	resultsMethod = "block_results"
	repliesKept   = 6
	eventsQueued  = 10_000
)

// sharedReplies encodes a block, or its results, once for all who ask. Everyone who follows a chain
// asks for the same at the same moment, and a full block takes a tenth of a second to encode.
type sharedReplies struct {
	executedBlocks
	replies     *lru.Cache[question, func() []byte] // each returns the result, or nil
	resultsRead atomic.Int64                        // the height last asked for
}

// executedBlocks is what replies may be shared about.
type executedBlocks struct {
	// holds reports whether the node has executed a block, and has not pruned it.
	holds func(height int64) bool
	// encoders give a route's result for a height as the RPC would, by the route's name.
	encoders map[string]func(height int64) ([]byte, error)
}

// blockRoutes are those of CometBFT's routes whose replies are worth sharing.
type blockRoutes interface {
	Block(*rpctypes.Context, *int64) (*coretypes.ResultBlock, error)
	BlockResults(*rpctypes.Context, *int64) (*coretypes.ResultBlockResults, error)
}

func newExecutedBlocks(routes blockRoutes, holds func(height int64) bool) *executedBlocks {
	return &executedBlocks{holds, map[string]func(int64) ([]byte, error){
		"block":       encoder(routes.Block, func(block *coretypes.ResultBlock) ([]byte, error) { return cmtjson.Marshal(block) }),
		resultsMethod: encoder(routes.BlockResults, results.Encode),
	}}
}

type question struct {
	method string
	height int64
}

// shareBlocks also lets consensus go on while a full block's events are matched against subscriptions.
func shareBlocks(setup seam.Setup, parts *seam.Parts) {
	setup.Comet.EventBusBufferCapacity = max(setup.Comet.EventBusBufferCapacity, eventsQueued)
	app := &lastResults{Application: parts.App}
	if !setup.Comet.Storage.DiscardABCIResponses {
		parts.App = app
	}
	addRoutes(parts, func(routes *rpc.Routes, env *rpccore.Environment) {
		holds := func(height int64) bool {
			return height >= env.BlockStore.Base() && height <= setup.Tip.Vouched()
		}
		routes.Shortcuts = append(routes.Shortcuts, shareReplies(*newExecutedBlocks(routesWithLast{env, app}, holds)))
	})
}

func shareReplies(blocks executedBlocks) rpc.Shortcut {
	replies, _ := lru.New[question, func() []byte](repliesKept) // fails only for a size of 0
	return (&sharedReplies{executedBlocks: blocks, replies: replies}).answer
}

// answer takes a lone call about a block.
func (s *sharedReplies) answer(_ context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
	call := calls[0]
	if len(calls) > 1 || s.encoders[call.Method] == nil {
		return nil
	}
	var height int64
	if !rpc.Params(call, "height", &height) || height <= 0 || !s.holds(height) {
		return nil
	}
	if call.Method == resultsMethod {
		s.resultsRead.Store(height)
	} else if s.resultsRead.CompareAndSwap(height-1, -1) { // whoever read the last block's results is about to ask for these
		go s.reply(question{resultsMethod, height})
	}
	if result := s.reply(question{call.Method, height}); result != nil {
		return []rpctypes.RPCResponse{{JSONRPC: "2.0", ID: call.ID, Result: result}}
	}
	return nil
}

func (s *sharedReplies) reply(q question) []byte {
	reply := sync.OnceValue(func() []byte { return s.encode(q) })
	if earlier, found, _ := s.replies.PeekOrAdd(q, reply); found {
		reply = earlier
	}
	if reply() == nil {
		s.replies.Remove(q)
	}
	return reply()
}

func (s *sharedReplies) encode(q question) []byte {
	encoded, err := s.encoders[q.method](q.height)
	if err != nil || !s.holds(q.height) {
		return nil
	}
	return encoded
}

// encoder makes of a route for a height, and of a way to encode its result, what executedBlocks wants.
func encoder[R any](route func(*rpctypes.Context, *int64) (R, error), encode func(R) ([]byte, error)) func(int64) ([]byte, error) {
	return func(height int64) ([]byte, error) {
		result, err := route(nil, &height)
		if err != nil {
			return nil, err
		}
		return encode(result)
	}
}
