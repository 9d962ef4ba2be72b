package rpc

import (
	"context"
	"fmt"
	"net/http"
	"unicode/utf8"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/serving"
)

// idlePipes is about as many calls as the SDK's services make at once.
const idlePipes = 64

// Client lets the SDK's services ask the same routes as any client, even if the RPC has no address.
func (s *Server) Client() (rpcclient.Client, error) {
	transport := &http.Transport{DialContext: s.inProcess.dial, MaxIdleConnsPerHost: idlePipes}
	piped, err := rpchttp.NewWithClient("http://self", "/websocket", &http.Client{Transport: transport})
	return self{piped, s}, err
}

// self takes the long answers without JSON. The SDK fetches a whole block just to date one transaction.
type self struct {
	*rpchttp.HTTP
	server *Server
}

func (c self) Block(ctx context.Context, height *int64) (*coretypes.ResultBlock, error) {
	if l := c.server.lookups.Load(); l != nil {
		if block, err := directly(ctx, func(call *rpctypes.Context) (*coretypes.ResultBlock, error) { return l.Block(call, height) }); err == nil {
			return block, nil
		}
	}
	return c.HTTP.Block(ctx, height)
}

func (c self) Tx(ctx context.Context, hash []byte, prove bool) (*coretypes.ResultTx, error) {
	l := c.server.lookups.Load()
	if l == nil {
		return c.HTTP.Tx(ctx, hash, prove)
	}
	found, err := directly(ctx, func(call *rpctypes.Context) (*coretypes.ResultTx, error) { return l.Tx(call, hash, prove) })
	if err == nil {
		mendText(found)
	}
	return found, err
}

func (c self) TxSearch(ctx context.Context, query string, prove bool, page, perPage *int, order string) (*coretypes.ResultTxSearch, error) {
	l := c.server.lookups.Load()
	if l == nil {
		return c.HTTP.TxSearch(ctx, query, prove, page, perPage, order)
	}
	found, err := directly(ctx, func(call *rpctypes.Context) (*coretypes.ResultTxSearch, error) {
		return l.TxSearch(call, query, prove, page, perPage, order)
	})
	if err == nil {
		mendText(found.Txs...)
	}
	return found, err
}

// directly calls a route as a request from within the process, and fails as that would.
func directly[R any](ctx context.Context, route func(*rpctypes.Context) (*R, error)) (result *R, err error) {
	defer func() {
		if failure := recover(); failure != nil { // as at a damaged block
			err = fmt.Errorf("%v", failure)
		}
		if err != nil {
			result, err = nil, rpctypes.RPCInternalError(nil, err).Error
		}
	}()
	request := new(http.Request).WithContext(context.WithValue(valueless{ctx}, inProcessKey{}, true))
	serving.As(serving.Request, func() { result, err = route(&rpctypes.Context{HTTPReq: request}) })
	return result, err
}

// valueless hides the client's own request. Its turn must not be given up and awaited again by one who may hold the application's lock.
type valueless struct{ context.Context }

func (valueless) Value(any) any { return nil }

// mendText replaces each byte that is not UTF-8, as JSON does. A client of gRPC may refuse a whole answer for one.
func mendText(found ...*coretypes.ResultTx) {
	mend := func(texts ...*string) {
		for _, text := range texts {
			if !utf8.ValidString(*text) {
				*text = string([]rune(*text))
			}
		}
	}
	for _, tx := range found {
		result := &tx.TxResult
		mend(&result.Log, &result.Info, &result.Codespace)
		for i, event := range result.Events {
			mend(&result.Events[i].Type)
			for j := range event.Attributes {
				mend(&event.Attributes[j].Key, &event.Attributes[j].Value)
			}
		}
	}
}
