// Package jsonrpc speaks CometBFT's JSON-RPC over HTTP, where CometBFT's own client will not do. That one
// can neither send and read headers, nor give one error for each call of a batch, nor skip the fields of
// a large reply that its caller has no use for.
package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

const maxReplyBytes = 256 << 20

// Params are a call's, by name.
type Params map[string]any

// A Client calls one address.
type Client struct {
	HTTP    *http.Client
	Address string      // host:port
	Header  http.Header // sent with each request; may be nil
}

// Call makes one call, and returns the headers of the reply. An error of the node's own is an *rpctypes.RPCError.
func (c Client) Call(ctx context.Context, method string, params Params, result any) (http.Header, error) {
	body, header, err := c.post(ctx, call(0, method, params))
	if err != nil {
		return nil, err
	}
	// Read straight into the result: a block's are megabytes, and each wrapping would scan them twice more.
	reply := struct {
		Result any
		Error  *rpctypes.RPCError
	}{Result: result}
	if json.Unmarshal(body, &reply) != nil {
		return nil, notAReply(body)
	}
	if reply.Error != nil {
		return header, reply.Error
	}
	return header, nil
}

// Single makes one call, and leaves the reply unread. It fails only if there was none.
func (c Client) Single(ctx context.Context, method string, params Params) (rpctypes.RPCResponse, error) {
	var reply rpctypes.RPCResponse
	body, _, err := c.post(ctx, call(0, method, params))
	if err == nil && json.Unmarshal(body, &reply) != nil {
		err = notAReply(body)
	}
	return reply, err
}

// Batch makes a call for each of the params in one request, and leaves the replies unread.
func (c Client) Batch(ctx context.Context, method string, each ...Params) ([]rpctypes.RPCResponse, error) {
	calls := make([]Params, len(each))
	for i, params := range each {
		calls[i] = call(i, method, params)
	}
	body, _, err := c.post(ctx, calls)
	if err != nil {
		return nil, err
	}
	return ParseReplies(body, len(calls))
}

// ParseReplies reads the answer to so many calls.
func ParseReplies(body []byte, calls int) ([]rpctypes.RPCResponse, error) {
	replies := make([]rpctypes.RPCResponse, 1)
	var into any = &replies
	if calls == 1 { // a batch of one is answered as a single call
		into = &replies[0]
	}
	if json.Unmarshal(body, into) != nil || len(replies) != calls {
		return nil, notAReply(body)
	}
	return replies, nil
}

func call(id int, method string, params Params) Params {
	return Params{"jsonrpc": "2.0", "id": id, "method": method, "params": params}
}

func (c Client) post(ctx context.Context, calls any) ([]byte, http.Header, error) {
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if c.Header != nil {
		request.Header = c.Header
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	return body, response.Header, err
}

func notAReply(body []byte) error { return fmt.Errorf("not a reply: %.200s", bytes.TrimSpace(body)) }
