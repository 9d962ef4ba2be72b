package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/internal/jsonrpc"
)

const pollEvery = 25 * time.Millisecond

// rpc is one node's ordinary RPC.
type rpc struct{ jsonrpc.Client }

func dial(address string) rpc {
	const connections = lanesPerNode*requestsPerLane + 100 // unbounded, the transport opens many more than there are requests
	transport := &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections, DisableCompression: true}
	return rpc{jsonrpc.Client{HTTP: &http.Client{Transport: transport}, Address: address}}
}

// tip is the last block that the node has executed.
func (r rpc) tip(ctx context.Context) (int64, error) {
	var info struct {
		Response struct {
			Height int64 `json:"last_block_height,string"`
		}
	}
	_, err := r.Call(ctx, "abci_info", jsonrpc.Params{}, &info)
	return info.Response.Height, err
}

func (r rpc) await(ctx context.Context, height int64) error {
	for {
		if tip, err := r.tip(ctx); err == nil && tip >= height {
			return nil
		}
		if !wait.Sleep(ctx, pollEvery) {
			return context.Cause(ctx)
		}
	}
}

func (r rpc) txsOf(ctx context.Context, height int64) ([][]byte, error) {
	var answer struct {
		Block struct{ Data struct{ Txs [][]byte } }
	}
	_, err := r.Call(ctx, "block", jsonrpc.Params{"height": fmt.Sprint(height)}, &answer)
	return answer.Block.Data.Txs, err
}

// fetchResults costs the node what an indexer's reading of a block's results does. The final state shows that they were right.
func (r rpc) fetchResults(ctx context.Context, height int64) error {
	return r.fetch(ctx, fmt.Sprintf("http://%s/block_results?height=%d", r.Address, height))
}

func (r rpc) fetch(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := r.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// broadcast returns those that the node has not taken, and why it did not take the last of them. If it is hasty, it waits for no block.
func (r rpc) broadcast(ctx context.Context, txs [][]byte, hasty bool) (refused [][]byte, why error) {
	calls := make([]jsonrpc.Params, len(txs))
	for i, tx := range txs {
		if calls[i] = (jsonrpc.Params{"tx": tx}); hasty {
			calls[i]["hasty"] = true
		}
	}
	replies, err := r.Batch(ctx, "broadcast_tx_sync", calls...)
	if err != nil {
		return txs, err
	}
	for i, reply := range replies {
		switch {
		case reply.Error != nil && !strings.Contains(reply.Error.Data, "already exists"):
			refused, why = append(refused, txs[i]), reply.Error
		case reply.Error == nil && !strings.HasPrefix(string(reply.Result), `{"code":0,`):
			refused, why = append(refused, txs[i]), fmt.Errorf("%s", reply.Result)
		}
	}
	return refused, why
}

func (r rpc) query(ctx context.Context, path string, question, answer proto.Message) error {
	data, err := proto.Marshal(question)
	if err != nil {
		return err
	}
	var reply struct {
		Response struct {
			Code  uint32
			Log   string
			Value []byte
		}
	}
	if _, err := r.Call(ctx, "abci_query", jsonrpc.Params{"path": path, "data": fmt.Sprintf("%X", data)}, &reply); err != nil {
		return err
	}
	if reply.Response.Code != 0 {
		return fmt.Errorf("%s: %s", path, reply.Response.Log)
	}
	return proto.Unmarshal(reply.Response.Value, answer)
}

// persist tries a call until it succeeds, and returns its last error if it has not within the patience.
func persist(ctx context.Context, call func() error) error {
	for began := time.Now(); ; {
		if err := call(); err == nil || time.Since(began) > patience || !wait.Sleep(ctx, pollEvery) {
			return err
		}
	}
}
