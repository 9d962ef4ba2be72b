package rpc

import (
	"context"
	"net/http"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/internal/results"
)

// Lookups are the routes that relayers keep busy. Their requests and answers are long, and CometBFT's server
// goes over each a dozen times, which costs more than the answer did to find.
type Lookups struct {
	ABCIQuery func(_ *rpctypes.Context, path string, data cmtbytes.HexBytes, height int64, prove bool) (*coretypes.ResultABCIQuery, error)
	Tx        func(_ *rpctypes.Context, hash []byte, prove bool) (*coretypes.ResultTx, error)
	TxSearch  func(_ *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error)
	// Block is only for [Server.Client]. Where it fails, the route is asked.
	Block func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlock, error)
}

// headerKey holds the request's header in the context of a [Shortcut].
type headerKey struct{}

// Answer is a [Shortcut] for a lone call of one of them.
func (l *Lookups) Answer(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
	if len(calls) > 1 || isBroadcast(calls[0].Method) {
		return nil
	}
	var (
		call               = calls[0]
		request            = &rpctypes.Context{JSONReq: &call, HTTPReq: new(http.Request).WithContext(ctx)}
		path, query, order string
		data               cmtbytes.HexBytes
		hash               []byte
		height             int64
		page, perPage      *int
		prove              bool
	)
	request.HTTPReq.Header, _ = ctx.Value(headerKey{}).(http.Header)
	switch {
	case call.Method == "abci_query" && Params(call, "path,data,height,prove", &path, &data, &height, &prove):
		result, err := l.ABCIQuery(request, path, data, height, prove)
		return spelt(call, result, err, results.EncodeQuery)
	case call.Method == "tx" && Params(call, "hash,prove", &hash, &prove):
		result, err := l.Tx(request, hash, prove)
		return spelt(call, result, err, results.EncodeTx)
	case call.Method == "tx_search" && Params(call, "query,prove,page,per_page,order_by", &query, &prove, &page, &perPage, &order):
		result, err := l.TxSearch(request, query, prove, page, perPage, order)
		return spelt(call, result, err, results.EncodeSearch)
	}
	return nil
}

// spelt is [Answer] for a result with an encoder of its own.
func spelt[R any](call rpctypes.RPCRequest, result R, err error, encode func(R) []byte) []rpctypes.RPCResponse {
	if err != nil {
		return []rpctypes.RPCResponse{Answer(call, nil, err)}
	}
	return []rpctypes.RPCResponse{{JSONRPC: "2.0", ID: call.ID, Result: encode(result)}}
}
