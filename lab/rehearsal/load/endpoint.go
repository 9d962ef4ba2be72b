package load

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/lab/rehearsal/gateway"
)

const (
	// callTimeout allows for the results of the block that ends a long stall. It need not be
	// short: the gateway gives up on a dead node long before.
	callTimeout   = 2 * time.Minute
	maxReplyBytes = 256 << 20
	// maxConnections bounds the broadcasts in flight to one chain, and apart from them the other calls.
	maxConnections = 2048
)

// endpoint speaks CometBFT's JSON-RPC to a gateway. CometBFT's own client can neither tell which
// node answered nor return one error for each call of a batch.
type endpoint struct {
	address string
	// Apart, or reading a block would wait its turn behind broadcasts, and count in the payments' waits.
	reads, broadcasts *http.Client
}

func newEndpoint(address string) endpoint {
	client := func() *http.Client {
		return &http.Client{Transport: &http.Transport{MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections}, Timeout: callTimeout}
	}
	return endpoint{address, client(), client()}
}

// A route tells the gateway which node to ask. The zero route leaves that to the gateway.
type route struct{ header, node string }

func only(node string) route   { return route{gateway.NodeHeader, node} }
func anyBut(node string) route { return route{gateway.AvoidHeader, node} }

type params map[string]any

func call(id int, method string, p params) params {
	return params{"jsonrpc": "2.0", "id": id, "method": method, "params": p}
}

// post returns the body of the answer, and the name of the node that gave it.
func (e endpoint) post(ctx context.Context, client *http.Client, via route, calls any) ([]byte, string, error) {
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+e.address, bytes.NewReader(body))
	if err != nil {
		return nil, "", err
	}
	if via.node != "" {
		request.Header.Set(via.header, via.node)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	return body, response.Header.Get(gateway.NodeHeader), err
}

// batch has one node make a call for each of the params, in order.
func (e endpoint) batch(ctx context.Context, via route, method string, each ...params) ([]rpctypes.RPCResponse, error) {
	calls := make([]params, len(each))
	for i, p := range each {
		calls[i] = call(i, method, p)
	}
	body, _, err := e.post(ctx, e.broadcasts, via, calls)
	if err != nil {
		return nil, err
	}
	return parseReplies(body, len(each))
}

// single makes one call as a wallet does: not in a batch, and with no word for a gateway.
func (e endpoint) single(ctx context.Context, client *http.Client, method string, p params) (rpctypes.RPCResponse, error) {
	var reply rpctypes.RPCResponse
	body, _, err := e.post(ctx, client, route{}, call(0, method, p))
	if err == nil && json.Unmarshal(body, &reply) != nil {
		err = notAReply(body)
	}
	return reply, err
}

func notAReply(body []byte) error { return fmt.Errorf("not a reply: %.200s", bytes.TrimSpace(body)) }

func parseReplies(body []byte, calls int) ([]rpctypes.RPCResponse, error) {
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

// call makes one call, and returns the name of the node that answered.
func (e endpoint) call(ctx context.Context, via route, method string, p params, result any) (string, error) {
	body, node, err := e.post(ctx, e.reads, via, call(0, method, p))
	if err != nil {
		return "", err
	}
	// Read straight into the result: a block's are megabytes, and each wrapping would scan them twice more.
	reply := struct {
		Result any
		Error  *rpctypes.RPCError
	}{Result: result}
	if json.Unmarshal(body, &reply) != nil {
		return "", notAReply(body)
	}
	if reply.Error != nil {
		return node, reply.Error
	}
	return node, nil
}

// position is a node, and a height that it has executed.
type position struct {
	node   string
	height int64
}

// locate asks the application, since /status counts a block that is still being executed.
func (e endpoint) locate(ctx context.Context, via route) (position, error) {
	var info struct {
		Response struct {
			Height int64 `json:"last_block_height,string"`
		}
	}
	node, err := e.call(ctx, via, "abci_info", params{}, &info)
	return position{node, info.Response.Height}, err
}

// query makes one of the application's gRPC queries over the RPC.
func (e endpoint) query(ctx context.Context, path string, request, response proto.Message) error {
	data, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	var result struct {
		Response struct {
			Code  uint32
			Log   string
			Value []byte
		}
	}
	if _, err := e.call(ctx, route{}, "abci_query", params{"path": path, "data": hex.EncodeToString(data)}, &result); err != nil {
		return err
	}
	if result.Response.Code != 0 {
		return fmt.Errorf("%s: %s", path, result.Response.Log)
	}
	return proto.Unmarshal(result.Response.Value, response)
}
