package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/serving"
)

const (
	blockMethod, resultsMethod, headerMethod = "block", "block_results", "header"
	// ownResults stands for block_results with "without_txs", which a relayer asks for when a module has sent a packet.
	ownResults = "block_results without_txs"

	repliesKept, headersKept = 6, 32
)

// sharedReplies encodes a block, its header or its results once for all who ask. Everyone who follows a chain asks for the same at the same moment.
type sharedReplies struct {
	blocks      comet.Blocks
	results     dbm.DB
	vouched     func() int64
	resultsRead atomic.Int64 // the height last asked for
	// Each of these returns the result, or nil.
	replies, headers *lru.Cache[question, func() []byte]
}

type question struct {
	method string
	height int64
}

// ShareReplies answers for the blocks that the node holds, up to the vouched one. states is the state's database, or nil if results are discarded.
func ShareReplies(blocks comet.Blocks, states dbm.DB, vouched func() int64) rpc.Shortcut {
	replies, _ := lru.New[question, func() []byte](repliesKept) // fails only for a size of 0
	headers, _ := lru.New[question, func() []byte](headersKept)
	return (&sharedReplies{blocks: blocks, results: states, vouched: vouched, replies: replies, headers: headers}).answer
}

func (s *sharedReplies) holds(height int64) bool {
	return height >= max(1, s.blocks.Base()) && height <= min(s.blocks.Height(), s.vouched())
}

// answer takes a lone call about a block.
func (s *sharedReplies) answer(_ context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
	call := calls[0]
	var named *int64
	isServed := call.Method == blockMethod || call.Method == headerMethod || call.Method == resultsMethod && s.results != nil
	if len(calls) > 1 || !isServed || !rpc.Params(call, "height", &named) {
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
	} else if call.Method == blockMethod && s.resultsRead.CompareAndSwap(height-1, -1) { // whoever read the last block's results is about to ask for these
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
	kept := s.replies
	if q.method == headerMethod {
		kept = s.headers
	}
	if earlier, found, _ := kept.PeekOrAdd(q, reply); found {
		reply = earlier
	}
	if reply() == nil {
		kept.Remove(q)
	}
	return reply()
}

func (s *sharedReplies) encode(q question) ([]byte, error) {
	if q.method == resultsMethod || q.method == ownResults {
		stored, err := s.results.Get(comet.ResultsKey(q.height))
		if err != nil {
			return nil, err
		}
		if q.method == ownResults {
			stored = results.WithoutTxResults(stored)
		}
		return results.EncodeStored(q.height, stored)
	}
	meta := s.blocks.LoadBlockMeta(q.height)
	if q.method == headerMethod && meta != nil {
		return cmtjson.Marshal(&coretypes.ResultHeader{Header: &meta.Header})
	}
	block := s.blocks.LoadBlock(q.height)
	if block == nil || meta == nil {
		return nil, errors.New("the block has just been pruned")
	}
	return results.EncodeBlock(&coretypes.ResultBlock{BlockID: meta.BlockID, Block: block})
}
