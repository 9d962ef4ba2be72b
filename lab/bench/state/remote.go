package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/internal/jsonrpc"
)

// remote is a node's standard RPC.
type remote struct {
	*rpchttp.HTTP
	address string
	http    *http.Client
}

func dial(address string) remote {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * lanes}, Timeout: 10 * time.Second}
	return remote{must(rpchttp.NewWithClient("http://"+address, "/websocket", client)), address, client}
}

// broadcast returns the first refusal. CometBFT's client cannot tell one from a payment that the node already has.
func (r remote) broadcast(ctx context.Context, txs []sentTx) error {
	calls := make([]jsonrpc.Params, len(txs))
	for i, tx := range txs {
		calls[i] = jsonrpc.Params{"tx": []byte(tx.Tx)}
	}
	replies, err := jsonrpc.Client{HTTP: r.http, Address: r.address}.Batch(ctx, "broadcast_tx_sync", calls...)
	if err != nil {
		return err
	}
	for _, reply := range replies {
		if err := refusal(reply); err != nil {
			return err
		}
	}
	return nil
}

func refusal(reply rpctypes.RPCResponse) error {
	if reply.Error != nil {
		if strings.Contains(reply.Error.Data, mempool.ErrTxInCache.Error()) {
			return nil
		}
		return reply.Error
	}
	var result struct {
		Code uint32
		Log  string
	}
	if err := json.Unmarshal(reply.Result, &result); err != nil || result.Code == 0 {
		return err
	}
	return errors.New(result.Log)
}

// tip returns the node's height, and whether it says that it is caught up.
func (r remote) tip(ctx context.Context) (int64, bool) {
	status, err := r.Status(ctx)
	if err != nil {
		return 0, false
	}
	return status.SyncInfo.LatestBlockHeight, !status.SyncInfo.CatchingUp
}

// prover answers from the newest state that a header commits to. One in use for long goes on to newer ones.
func (r remote) prover() prover {
	var mu sync.Mutex
	var header *cmttypes.Header
	var fetched time.Time
	recent := func(ctx context.Context) (*cmttypes.Header, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(fetched) > 5*time.Second {
			answer, err := r.Header(ctx, nil)
			if err != nil {
				return nil, err
			}
			header, fetched = answer.Header, time.Now()
		}
		return header, nil
	}
	return func(ctx context.Context, store string, key []byte) ([]byte, *cmtcrypto.ProofOps, []byte, error) {
		header, err := recent(ctx)
		if err != nil {
			return nil, nil, nil, err
		}
		answer, err := r.ABCIQueryWithOptions(ctx, "/store/"+store+"/key", key, rpcclient.ABCIQueryOptions{Height: header.Height - 1, Prove: true})
		if err != nil {
			return nil, nil, nil, err
		} else if answer.Response.IsErr() {
			return nil, nil, nil, fmt.Errorf("code %d: %s", answer.Response.Code, answer.Response.Log)
		}
		return answer.Response.Value, answer.Response.ProofOps, header.AppHash, nil
	}
}

// await returns when the node is caught up, at a height or above it.
func (r remote) await(ctx context.Context, height int64, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if tip, caughtUp := r.tip(ctx); caughtUp && tip >= height {
			return nil
		}
		if !wait.Sleep(ctx, pollEvery) {
			return fmt.Errorf("%s did not reach height %d: %w", r.address, height, context.Cause(ctx))
		}
	}
}
