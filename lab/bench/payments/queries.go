package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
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

// Each kind of query is asked about one payment after another, for askFor, within these bounds.
const (
	fewestAsks, mostAsks = 41, 1001
	askFor               = time.Second
)

// A subject is a payment that has been committed.
type subject struct {
	order
	address string
	hash    []byte
	height  int64
	next    []byte // a payment that its sender could make now
}

// timeQueries asks each network's first validator, one call at a time, and prints the median of each kind. The
// networks take turns call by call, so that whatever else the machine does weighs on them alike.
func timeQueries(ctx context.Context, networks []*network, load *traffic, txs [][]byte) error {
	asks := make([][][]query, len(networks))
	for i, n := range networks {
		conn, err := grpc.NewClient(n.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(unread{}), grpc.MaxCallRecvMsgSize(1<<30)))
		if err != nil {
			return err
		}
		defer conn.Close()
		if asks[i], err = n.drawQueries(ctx, conn, load, txs); err != nil {
			return err
		}
	}
	for kind, q := range asks[0][0] {
		times := make([][]time.Duration, len(networks))
		for asked, first := 0, time.Now(); asked < fewestAsks || asked < mostAsks && time.Since(first) < askFor; asked++ {
			for turn := range networks {
				i, began := (asked+turn)%len(networks), time.Now()
				if err := asks[i][asked][kind].ask(); err != nil {
					return fmt.Errorf("%s: %w", q.name, err)
				}
				times[i] = append(times[i], time.Since(began))
			}
		}
		last := median(times[len(times)-1])
		if fmt.Printf("%-26s %8d µs", q.name, last.Microseconds()); len(times) > 1 {
			fmt.Printf(", %.2f of %d", float64(last)/float64(median(times[0])), median(times[0]).Microseconds())
		}
		fmt.Println()
	}
	return nil
}

func median[T cmp.Ordered](all []T) T { return slices.Sorted(slices.Values(all))[len(all)/2] }

// drawQueries returns a query of each kind for each of many payments, from all through the run.
func (n *network) drawQueries(ctx context.Context, conn *grpc.ClientConn, load *traffic, txs [][]byte) (all [][]query, _ error) {
	random := rand.New(rand.NewPCG(load.people.Seed, 1))
	var sizes []int
	for range mostAsks {
		at := random.IntN(len(txs))
		hash, sender := sha256.Sum256(txs[at]), load.orders[at].sender
		var found struct {
			Height int64 `json:",string"`
		}
		_, err := n.rpcs[0].Call(ctx, "tx", jsonrpc.Params{"hash": hash[:]}, &found)
		s := subject{order: load.orders[at], address: load.addresses[sender], hash: hash[:], height: found.Height}
		if err == nil {
			s.next, err = unsigned(sender, load.sequences[sender], gasLimit, fee, load.messages(order{sender: sender, amount: 1})).Sign(load.people.Key(sender))
		}
		var block struct {
			Total int `json:"total_count,string"`
		}
		if err == nil && len(sizes) < fewestAsks {
			_, err = n.rpcs[0].Call(ctx, "tx_search", jsonrpc.Params{"query": fmt.Sprint("tx.height=", s.height), "per_page": "1"}, &block)
			sizes = append(sizes, block.Total)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, n.queries(ctx, conn, load, s))
	}
	fmt.Printf("the median block that is asked about has %d transactions\n", median(sizes)) // whatever reads one takes time in proportion
	return all, nil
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
