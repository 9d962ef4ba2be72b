package load

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/lab/internal/jsonrpc"
	"example.org/changeover/lab/rehearsal/gateway"
)

const (
	// callTimeout allows for the results of the block that ends a long stall. It need not be
	// short: the gateway gives up on a dead node long before.
	callTimeout = 2 * time.Minute
	// maxConnections bounds the broadcasts in flight to one chain, and apart from them the other calls.
	maxConnections = 2048
)

// endpoint is a chain's gateway, which says which node answered, and can be told which to ask.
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

type params = jsonrpc.Params

func (e endpoint) client(connections *http.Client, via route) jsonrpc.Client {
	client := jsonrpc.Client{HTTP: connections, Address: e.address}
	if via.node != "" {
		client.Header = http.Header{via.header: {via.node}}
	}
	return client
}

// batch has one node make a call for each of the params, in order.
func (e endpoint) batch(ctx context.Context, via route, method string, each ...params) ([]rpctypes.RPCResponse, error) {
	return e.client(e.broadcasts, via).Batch(ctx, method, each...)
}

// call makes one call, and returns the name of the node that answered.
func (e endpoint) call(ctx context.Context, via route, method string, p params, result any) (string, error) {
	header, err := e.client(e.reads, via).Call(ctx, method, p, result)
	return header.Get(gateway.NodeHeader), err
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
