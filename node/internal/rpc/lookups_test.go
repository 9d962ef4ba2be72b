package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// echoes put all that they were asked into their answers.
var echoes = Lookups{
	ABCIQuery: func(_ *rpctypes.Context, path string, data cmtbytes.HexBytes, height int64, prove bool) (*coretypes.ResultABCIQuery, error) {
		r := abci.ResponseQuery{Code: 1 << 31, Log: path, Info: "<é>", Index: -1, Value: data, Height: height, Codespace: "sdk"}
		if prove {
			r.Key, r.ProofOps = []byte{}, &cmtcrypto.ProofOps{}
		}
		if prove && height > 0 {
			r.ProofOps.Ops = []cmtcrypto.ProofOp{{Type: path, Key: data, Data: []byte{0xff}}, {}}
		}
		return &coretypes.ResultABCIQuery{Response: r}, nil
	},
	Tx: func(_ *rpctypes.Context, hash []byte, prove bool) (*coretypes.ResultTx, error) {
		if len(hash) == 0 {
			return nil, errors.New("<not found>")
		}
		event := abci.Event{Type: "send_packet", Attributes: []abci.EventAttribute{{Key: "packet_sequence", Value: "17", Index: true}}}
		r := &coretypes.ResultTx{Hash: hash[:1], Height: 7, Index: 1, Tx: hash, TxResult: abci.ExecTxResult{Events: slices.Repeat([]abci.Event{event}, len(hash)/100)}}
		if prove {
			r.Proof = cmttypes.Txs{[]byte("one"), hash}.Proof(1)
		}
		return r, nil
	},
	TxSearch: func(call *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error) {
		if page == nil || perPage == nil {
			return &coretypes.ResultTxSearch{}, call.Context().Err()
		}
		return &coretypes.ResultTxSearch{TotalCount: *page, Txs: []*coretypes.ResultTx{{}, {TxResult: abci.ExecTxResult{Log: fmt.Sprint(query, prove, *perPage, orderBy)}}}}, nil
	},
}

// lookupServers returns CometBFT's own, and ours with its count of the calls that it answered itself.
func lookupServers() (stock, ours http.Handler, answered *int) {
	routes := rpccore.RoutesMap{
		"abci_query": rpcserver.NewRPCFunc(echoes.ABCIQuery, "path,data,height,prove"),
		"tx":         rpcserver.NewRPCFunc(echoes.Tx, "hash,prove"),
		"tx_search":  rpcserver.NewRPCFunc(echoes.TxSearch, "query,prove,page,per_page,order_by"),
	}
	mux, answered := http.NewServeMux(), new(0)
	rpcserver.RegisterRPCFuncs(mux, routes, cmtlog.NewNopLogger())
	counted := func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		answers := echoes.Answer(ctx, calls)
		*answered += len(answers)
		return answers
	}
	return mux, NewServer(cmtconfig.DefaultRPCConfig(), Routes{Stock: routes, Shortcuts: []Shortcut{counted}}, cmtlog.NewNopLogger()), answered
}

func answerOf(server http.Handler, body string) string {
	w := httptest.NewRecorder()
	server.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	return w.Body.String()
}

func request(id, method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%s,"method":%q,"params":%s}`, id, method, params)
}

var goodLookups = []string{
	request("1", "abci_query", `{"path":"/store/ibc/key","data":"00fF","height":"7","prove":true}`),
	request(`"mine"`, "abci_query", `["\u003c","","0",true]`),
	request(fractionalID(), "abci_query", `{"PATH":"unread","height":null}`),
	request("-1", "tx", `{"hash":"AP8="}`),
	request("1", "tx", `["AP8=",true]`),
	request("1", "tx", `null`),
	request("1", "tx_search", `{"query":"tx.height=7","prove":true,"page":"2","per_page":"30","order_by":"asc"}`),
	"[" + request("1", "tx_search", `{"page":null}`) + "]",
}

func TestRelayersLookupsAreAnsweredDirectly(t *testing.T) {
	_, ours, answered := lookupServers()
	for _, body := range goodLookups {
		answerOf(ours, body)
	}
	require.Equal(t, len(goodLookups), *answered)
}

func TestALookupIsAnsweredAsCometBFTWould(t *testing.T) {
	stock, ours, _ := lookupServers()
	for _, body := range append([]string{
		request("1", "abci_query", `{"data":"0"}`), request("1", "abci_query", `{"data":null}`), request("1", "abci_query", `{"height":7}`),
		request("1", "tx", `["AP8="]`), request("true", "tx", `{}`), request("null", "tx", `{}`), `[]`, `[null]`,
	}, goodLookups...) {
		require.Equal(t, answerOf(stock, body), answerOf(ours, body), body)
	}
}

func BenchmarkLookups(b *testing.B) {
	stock, ours, _ := lookupServers()
	for kind, body := range map[string]string{
		"proof":      request("1", "abci_query", `{"path":"/store/ibc/key","data":"`+strings.Repeat("ab", 600)+`","height":"7","prove":true}`),
		"simulation": request("1", "abci_query", `{"data":"`+strings.Repeat("ab", 300_000)+`"}`),
		"tx":         request("1", "tx", `{"hash":"`+strings.Repeat("abcd", 100_000)+`"}`),
	} {
		for name, server := range map[string]http.Handler{"stock": stock, "ours": ours} {
			b.Run(kind+"/"+name, func(b *testing.B) {
				for b.Loop() {
					answerOf(server, body)
				}
			})
		}
	}
}

// fractionalID is one that this CometBFT takes. Later ones refuse any that is not whole, and we go on answering it.
func fractionalID() string {
	if json.Unmarshal([]byte(`{"id":1.5}`), new(rpctypes.RPCRequest)) != nil {
		return "1.0"
	}
	return "1.5"
}
