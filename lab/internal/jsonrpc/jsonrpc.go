// Package jsonrpc speaks CometBFT's JSON-RPC over HTTP, where CometBFT's own client will not do. That one
// can neither read headers, nor give one error for each call of a batch, nor skip the fields of
// a large reply that its caller has no use for.
package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unsafe"

	"github.com/bytedance/sonic"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

const maxReplyBytes = 256 << 20

// skimming only counts the brackets of what the caller has no field for.
var skimming = sonic.Config{NoValidateJSONSkip: true}.Froze()

// spare buffers save clearing and copying megabytes for each block.
var spare = make(chan []byte, 4)

// Params are a call's, by name.
type Params map[string]any

// A Client calls one address.
type Client struct {
	HTTP    *http.Client
	Address string // host:port
}

// Call makes one call, and returns the headers of the reply. An error of the node's own is an *rpctypes.RPCError.
func (c Client) Call(ctx context.Context, method string, params Params, result any) (http.Header, error) {
	return c.Borrow(ctx, method, params, result, nil)
}

// Borrow is Call for a large answer. If there is a use, the result's strings are good only until that returns.
func (c Client) Borrow(ctx context.Context, method string, params Params, result any, use func() error) (http.Header, error) {
	var body []byte
	if use != nil {
		select {
		case body = <-spare:
		default:
		}
		defer func() {
			select {
			case spare <- body:
			default:
			}
		}()
	}
	body, header, err := c.post(ctx, call(0, method, params), body)
	if err != nil {
		return nil, err
	}
	// Read straight into the result: a block's are megabytes, and each wrapping would scan them twice more.
	reply := struct {
		Result any
		Error  *rpctypes.RPCError
	}{Result: result}
	if skimming.UnmarshalFromString(unsafe.String(unsafe.SliceData(body), len(body)), &reply) != nil {
		return nil, notAReply(body)
	}
	if e := reply.Error; e != nil {
		return header, &rpctypes.RPCError{Code: e.Code, Message: strings.Clone(e.Message), Data: strings.Clone(e.Data)}
	}
	if use != nil {
		return header, use()
	}
	return header, nil
}

// Batch makes a call for each of the params in one request, and leaves the replies unread.
func (c Client) Batch(ctx context.Context, method string, each ...Params) ([]rpctypes.RPCResponse, error) {
	calls := make([]Params, len(each))
	for i, params := range each {
		calls[i] = call(i, method, params)
	}
	body, _, err := c.post(ctx, calls, nil)
	if err != nil {
		return nil, err
	}
	return ParseReplies(body, len(calls))
}

// IsAccepted is true of code 0 as CometBFT spells it, which needs no decoder. False says nothing.
func IsAccepted(result []byte) bool {
	const head, tail, hashDigits = `{"code":0,"data":"","log":"","codespace":"","hash":"`, `"}`, 64
	return len(result) == len(head)+hashDigits+len(tail) && bytes.HasPrefix(result, []byte(head)) && bytes.HasSuffix(result, []byte(tail))
}

// ParseReplies reads the answer to so many calls.
func ParseReplies(body []byte, calls int) ([]rpctypes.RPCResponse, error) {
	if result, ok := bytes.CutPrefix(body, []byte(`{"jsonrpc":"2.0","id":0,"result":`)); ok && calls == 1 && len(result) > 0 && IsAccepted(result[:len(result)-1]) {
		return []rpctypes.RPCResponse{{Result: bytes.Clone(result[:len(result)-1])}}, nil
	}
	type reply struct { // CometBFT's own type would read it all twice more
		Result json.RawMessage
		Error  *rpctypes.RPCError
	}
	read := make([]reply, 1)
	var into any = &read
	if calls == 1 { // a batch of one is answered as a single call
		into = &read[0]
	}
	if sonic.Unmarshal(body, into) != nil || len(read) != calls {
		return nil, notAReply(body)
	}
	replies := make([]rpctypes.RPCResponse, calls)
	for i, r := range read {
		replies[i] = rpctypes.RPCResponse{Result: r.Result, Error: r.Error}
	}
	return replies, nil
}

func call(id int, method string, params Params) Params {
	return Params{"jsonrpc": "2.0", "id": id, "method": method, "params": params}
}

func (c Client) post(ctx context.Context, calls any, room []byte) ([]byte, http.Header, error) {
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = readBody(room, response)
	return body, response.Header, err
}

// readBody overwrites room, if that is large enough.
func readBody(room []byte, response *http.Response) ([]byte, error) {
	body := bytes.NewBuffer(room[:0])
	body.Grow(int(min(max(0, response.ContentLength), maxReplyBytes)) + bytes.MinRead)
	_, err := body.ReadFrom(io.LimitReader(response.Body, maxReplyBytes))
	return body.Bytes(), err
}

func notAReply(body []byte) error { return fmt.Errorf("not a reply: %.200s", bytes.TrimSpace(body)) }
