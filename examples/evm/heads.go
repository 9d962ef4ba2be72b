package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	evmrpc "github.com/cosmos/evm/rpc"
	"github.com/cosmos/evm/rpc/stream"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/singleflight"
)

// heads is for changeover. In newHeads, cosmos/evm announces a header with a false hash, miner, gas and bloom.
// This puts the answer to eth_getHeaderByNumber in its place, which it reads once for all subscribers.
type heads struct {
	stock   *ethrpc.Client
	events  *stream.RPCStream
	recent  *lru.Cache[hexutil.Uint64, json.RawMessage]
	reading singleflight.Group
	// served is whether this node answers for blocks at all.
	served bool
}

func newHeads(stock *ethrpc.Client, events *stream.RPCStream, served bool) *heads {
	const recentBlocks = 64
	return &heads{stock: stock, events: events, served: served, recent: lru.NewCache[hexutil.Uint64, json.RawMessage](recentBlocks)}
}

// mend leaves all other messages as they are.
func (h *heads) mend(ctx context.Context, message []byte) ([]byte, error) {
	var head struct{ Number *hexutil.Uint64 }
	notice := evmrpc.SubscriptionNotification{Params: &evmrpc.SubscriptionResult{Result: &head}}
	if isHead := json.Unmarshal(message, &notice) == nil && head.Number != nil; !isHead {
		return message, nil
	}
	var err error
	if h.served {
		notice.Params.Result, err = h.whole(context.WithoutCancel(ctx), *head.Number)
	} else {
		notice.Params.Result, err = h.bare(*head.Number)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(notice)
}

// whole waits, since a node may announce a block just before it serves it.
func (h *heads) whole(ctx context.Context, number hexutil.Uint64) (any, error) {
	header, err, _ := h.reading.Do(number.String(), func() (any, error) {
		if header, ok := h.recent.Get(number); ok {
			return header, nil
		}
		for deadline := time.Now().Add(longestDoubt); time.Now().Before(deadline); time.Sleep(startPoll) {
			var header json.RawMessage
			if h.stock.CallContext(ctx, &header, "eth_getHeaderByNumber", number) == nil && string(header) != "null" {
				h.recent.Add(number, header)
				return header, nil
			}
		}
		return nil, fmt.Errorf("the node does not serve block %d", number)
	})
	return header, err
}

// bare has only what is known without a block's results.
func (h *heads) bare(number hexutil.Uint64) (any, error) {
	announced, _ := h.events.HeaderStream().ReadAllNonBlocking(0)
	for _, head := range slices.Backward(announced) {
		if header := head.EthHeader; header.Number.Uint64() == uint64(number) {
			return map[string]any{
				"number": number, "hash": head.Hash, "parentHash": header.ParentHash, "stateRoot": header.Root, "timestamp": hexutil.Uint64(header.Time),
			}, nil
		}
	}
	return nil, fmt.Errorf("block %d was announced too long ago", number)
}
