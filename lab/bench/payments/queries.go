package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/internal/jsonrpc"
)

// asks is how often each query is timed, each time about another payment.
const asks = 41

// A subject is a payment that has been committed.
type subject struct {
	order
	address string
	hash    []byte
	height  int64
	next    []byte // a payment that its sender could make now
}

// timeQueries asks the first validator, one call at a time, about payments from all through the run, and prints the median of each kind.
func (n *network) timeQueries(ctx context.Context, load *traffic, txs [][]byte) error {
	subjects := make([]subject, asks)
	for i := range subjects {
		at, s := i*len(txs)/asks, &subjects[i]
		hash, sender := sha256.Sum256(txs[at]), load.orders[at].sender
		var found struct {
			Height int64 `json:",string"`
		}
		_, err := n.rpcs[0].Call(ctx, "tx", jsonrpc.Params{"hash": hash[:]}, &found)
		if *s = (subject{order: load.orders[at], address: load.addresses[sender], hash: hash[:], height: found.Height}); err == nil {
			s.next, err = unsigned(sender, load.sequences[sender], gasLimit, load.messages(order{sender: sender, amount: 1})).Sign(load.people.Key(sender))
		}
		if err != nil {
			return err
		}
	}
	conn, err := grpc.NewClient(n.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(unread{}), grpc.MaxCallRecvMsgSize(1<<30)))
	if err != nil {
		return err
	}
	defer conn.Close()
	for i, q := range n.queries(ctx, conn, load, subjects[0]) {
		var times []time.Duration
		for _, s := range subjects {
			ask, began := n.queries(ctx, conn, load, s)[i].ask, time.Now()
			if err := ask(); err != nil {
				return fmt.Errorf("%s: %w", q.name, err)
			}
			times = append(times, time.Since(began))
		}
		slices.Sort(times)
		fmt.Printf("%-26s %8d µs\n", q.name, times[asks/2].Microseconds())
	}
	return nil
}

type query struct {
	name string
	ask  func() error
}

func (n *network) queries(ctx context.Context, conn *grpc.ClientConn, load *traffic, s subject) (all []query) {
	node := n.rpcs[0]
	route := func(name, method string, params jsonrpc.Params) {
		all = append(all, query{name + ", RPC", func() error {
			_, err := node.Call(ctx, method, params, new(json.RawMessage))
			return err
		}})
	}
	service := func(name, method, path string, question, answer proto.Message) {
		if answer != nil {
			all = append(all, query{name + ", RPC", func() error { return node.query(ctx, method, question, answer) }})
		}
		all = append(all, query{name + ", gRPC", func() error { return conn.Invoke(ctx, method, question, nil) }})
		if path != "" {
			all = append(all, query{name + ", REST", func() error { return node.fetch(ctx, "http://"+n.rest+"/cosmos/"+path) }})
		}
	}
	const txService = "/cosmos.tx.v1beta1.Service/"
	search := func(name, text string) {
		route(name, "tx_search", jsonrpc.Params{"query": text, "per_page": "10"})
		service(name, txService+"GetTxsEvent", "tx/v1beta1/txs?limit=10&query="+url.QueryEscape(text), &txtypes.GetTxsEventRequest{Query: text, Limit: 10}, nil)
	}
	hash, height := fmt.Sprintf("%X", s.hash), fmt.Sprint(s.height)

	service("account", "/cosmos.auth.v1beta1.Query/Account", "auth/v1beta1/accounts/"+s.address,
		&authtypes.QueryAccountRequest{Address: s.address}, &authtypes.QueryAccountResponse{})
	service("balance", "/cosmos.bank.v1beta1.Query/Balance", "bank/v1beta1/balances/"+s.address+"/by_denom?denom="+larkspur.Denom,
		&banktypes.QueryBalanceRequest{Address: s.address, Denom: larkspur.Denom}, &banktypes.QueryBalanceResponse{})
	route("proof", "abci_query", jsonrpc.Params{"path": "/store/acc/key", "data": fmt.Sprintf("01%X", load.people.Address(s.sender).Bytes()), "prove": true})
	service("simulate", txService+"Simulate", "", &txtypes.SimulateRequest{TxBytes: s.next}, &txtypes.SimulateResponse{})
	route("tx", "tx", jsonrpc.Params{"hash": s.hash})
	service("tx", txService+"GetTx", "tx/v1beta1/txs/"+hash, &txtypes.GetTxRequest{Hash: hash}, nil)
	search("search by sequence", fmt.Sprintf("tx.acc_seq='%s/%d'", s.address, s.sequence))
	search("search by height", "tx.height="+height)
	search("search, busy sender", fmt.Sprintf("message.sender='%s'", load.addresses[min(10, len(load.addresses)-1)]))
	route("block search", "block_search", jsonrpc.Params{"query": "block.height=" + height})
	route("block", "block", jsonrpc.Params{"height": height})
	service("block", "/cosmos.base.tendermint.v1beta1.Service/GetBlockByHeight", "base/tendermint/v1beta1/blocks/"+height,
		&cmtservice.GetBlockByHeightRequest{Height: s.height}, nil)
	route("block results", "block_results", jsonrpc.Params{"height": height})
	route("commit", "commit", jsonrpc.Params{"height": height})
	route("status", "status", jsonrpc.Params{})
	return all
}

// unread leaves gRPC's answers undecoded, since that is the client's cost.
type unread struct{}

func (unread) Marshal(question any) ([]byte, error) { return proto.Marshal(question.(proto.Message)) }
func (unread) Unmarshal([]byte, any) error          { return nil }
func (unread) Name() string                         { return "proto" }
