package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"changeover/internal/results"
)

const (
	repliesKept = 8
	// longestQuestion is ample for a method and a height.
	longestQuestion = 256
	replyOpening    = `{"jsonrpc":"2.0","id":%s,"result":`
)

// sharedReplies encodes a block, or its results, once for all who ask. Everyone who follows a chain
// asks for the same at the same moment, and a full block takes a tenth of a second to encode.
type sharedReplies struct {
	next http.Handler
	executedBlocks
	replies *lru.Cache[question, func() []byte] // each returns what follows the opening, or nil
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
		"block":         encoder(routes.Block, func(block *coretypes.ResultBlock) ([]byte, error) { return cmtjson.Marshal(block) }),
		"block_results": encoder(routes.BlockResults, results.Encode),
	}}
}

type question struct {
	method string
	height int64
}

func shareReplies(next http.Handler, blocks executedBlocks) http.Handler {
	replies, _ := lru.New[question, func() []byte](repliesKept) // fails only for a size of 0
	return &sharedReplies{next, blocks, replies}
}

func (s *sharedReplies) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if id, q, ok := peek(r); ok && s.encoders[q.method] != nil && s.holds(q.height) {
		reply := sync.OnceValue(func() []byte { return s.encode(q) })
		if earlier, found, _ := s.replies.PeekOrAdd(q, reply); found {
			reply = earlier
		}
		if rest := reply(); rest != nil {
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Cache-Control", "public, max-age=86400")
			_, _ = fmt.Fprintf(w, replyOpening, id)
			_, _ = w.Write(rest) // a client that has gone is nobody's loss
			return
		}
		s.replies.Remove(q)
	}
	s.next.ServeHTTP(w, r)
}

func (s *sharedReplies) encode(q question) []byte {
	encoded, err := s.encoders[q.method](q.height)
	if err != nil || !s.holds(q.height) {
		return nil
	}
	return append(encoded, '}')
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

// peek recognises a lone call about a block, and leaves the request to be read again.
func peek(r *http.Request) (id json.RawMessage, q question, ok bool) {
	if r.URL.Path != "/" || r.ContentLength <= 0 || r.ContentLength > longestQuestion {
		return nil, q, false
	}
	body, err := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	if body = bytes.TrimSpace(body); bytes.HasPrefix(body, []byte("[")) {
		body = bytes.TrimSuffix(body[1:], []byte("]")) // a batch of one is answered as a single call
	}
	var call struct {
		ID     json.RawMessage
		Method string
		Params struct {
			Height int64 `json:"height,string"`
		}
	}
	if err != nil || !bytes.Contains(body, []byte(`"block`)) || json.Unmarshal(body, &call) != nil || call.ID == nil || string(call.ID) == "null" {
		return nil, q, false
	}
	return call.ID, question{call.Method, call.Params.Height}, call.Params.Height > 0
}
