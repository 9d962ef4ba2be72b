package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/serving"
)

const (
	blockMethod, resultsMethod = "block", "block_results"
	// ownResults stands for block_results with "without_txs", which a relayer asks for when a module has sent a packet.
	ownResults = "block_results without_txs"

	repliesKept = 6
)

// sharedReplies encodes a block, or its results, once for all who ask. Everyone who follows a chain asks for the same at the same moment.
type sharedReplies struct {
	blocks      comet.Blocks
	results     dbm.DB
	vouched     func() int64
	replies     *lru.Cache[question, func() []byte] // each returns the result, or nil
	resultsRead atomic.Int64                        // the height last asked for
}

type question struct {
	method string
	height int64
}

// ShareReplies answers for the blocks that the node holds, up to the vouched one. states is the state's database, or nil if results are discarded.
func ShareReplies(blocks comet.Blocks, states dbm.DB, vouched func() int64) rpc.Shortcut {
	replies, _ := lru.New[question, func() []byte](repliesKept) // fails only for a size of 0
	return (&sharedReplies{blocks: blocks, results: states, vouched: vouched, replies: replies}).answer
}

func (s *sharedReplies) holds(height int64) bool {
	return height >= max(1, s.blocks.Base()) && height <= min(s.blocks.Height(), s.vouched())
}

// answer takes a lone call about a block.
func (s *sharedReplies) answer(_ context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
	call := calls[0]
	var named *int64
	if len(calls) > 1 || call.Method != blockMethod && (call.Method != resultsMethod || s.results == nil) || !rpc.Params(call, "height", &named) {
		return nil
	}
	height := s.blocks.Height()
	if named != nil {
		height = *named
	}
	if !s.holds(height) {
		return nil
	}
	if ownOnly := false; call.Method == resultsMethod && rpc.Params(call, "height,without_txs", &named, &ownOnly) && ownOnly {
		call.Method = ownResults
	} else if call.Method == resultsMethod {
		s.resultsRead.Store(height)
	} else if s.resultsRead.CompareAndSwap(height-1, -1) { // whoever read the last block's results is about to ask for these
		go serving.As(serving.Request, func() { s.reply(question{resultsMethod, height}) })
	}
	if result := s.reply(question{call.Method, height}); result != nil {
		return []rpctypes.RPCResponse{{JSONRPC: "2.0", ID: call.ID, Result: result}}
	}
	return nil
}

func (s *sharedReplies) reply(q question) []byte {
	reply := sync.OnceValue(func() []byte {
		defer func() { _ = recover() }() // at a damaged block. CometBFT's handler will fail in its own way.
		if encoded, err := s.encode(q); err == nil {
			return encoded
		}
		return nil
	})
	if earlier, found, _ := s.replies.PeekOrAdd(q, reply); found {
		reply = earlier
	}
	if reply() == nil {
		s.replies.Remove(q)
	}
	return reply()
}

func (s *sharedReplies) encode(q question) ([]byte, error) {
	if q.method != blockMethod {
		stored, err := s.results.Get(comet.ResultsKey(q.height))
		if err != nil {
			return nil, err
		}
		if q.method == ownResults {
			stored = results.WithoutTxResults(stored)
		}
		return results.EncodeStored(q.height, stored)
	}
	block, meta := s.blocks.LoadBlock(q.height), s.blocks.LoadBlockMeta(q.height)
	if block == nil || meta == nil {
		return nil, errors.New("the block has just been pruned")
	}
	return results.EncodeBlock(&coretypes.ResultBlock{BlockID: meta.BlockID, Block: block})
}
