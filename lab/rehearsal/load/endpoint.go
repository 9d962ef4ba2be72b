package load

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/lab/internal/jsonrpc"
	"example.org/changeover/lab/rehearsal/gateway"
)

// callTimeout allows for the results of the block that ends a long stall. It need not be
// short: the gateway gives up on a dead node long before.
const callTimeout = 2 * time.Minute

// endpoint is a node, or a chain's gateway, which says which node answered.
type endpoint struct {
	node   string // empty for a gateway
	client jsonrpc.Client
}

func newEndpoint(node, address string) endpoint {
	const mostCalls = 256
	transport := &http.Transport{MaxConnsPerHost: mostCalls, MaxIdleConnsPerHost: mostCalls, IdleConnTimeout: idleTimeout, DisableCompression: true}
	return endpoint{node, jsonrpc.Client{HTTP: &http.Client{Transport: transport, Timeout: callTimeout}, Address: address}}
}

type params = jsonrpc.Params

// call makes one call, and returns the name of the node that answered.
func (e endpoint) call(ctx context.Context, method string, p params, result any) (string, error) {
	return e.borrow(ctx, method, p, result, nil)
}

// borrow is to call as [jsonrpc.Client.Borrow] is to Call.
func (e endpoint) borrow(ctx context.Context, method string, p params, result any, use func() error) (string, error) {
	header, err := e.client.Borrow(ctx, method, p, result, use)
	return cmp.Or(e.node, header.Get(gateway.NodeHeader)), err
}

// position is a node, and a height that it has executed.
type position struct {
	node   string
	height int64
}

// locate asks the application, since /status counts a block that is still being executed.
func (e endpoint) locate(ctx context.Context) (position, error) {
	var info struct {
		Response struct {
			Height int64 `json:"last_block_height,string"`
		}
	}
	node, err := e.call(ctx, "abci_info", params{}, &info)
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
	if _, err := e.call(ctx, "abci_query", params{"path": path, "data": hex.EncodeToString(data)}, &result); err != nil {
		return err
	}
	if result.Response.Code != 0 {
		return fmt.Errorf("%s: %s", path, result.Response.Log)
	}
	return proto.Unmarshal(result.Response.Value, response)
}
