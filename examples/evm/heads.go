package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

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
	recent  *lru.Cache[hexutil.Uint64, json.RawMessage]
	reading singleflight.Group
	// served is whether this node answers for blocks at all.
	served bool
}

func newHeads(stock *ethrpc.Client, served bool) *heads {
	const recentBlocks = 64
	return &heads{stock: stock, served: served, recent: lru.NewCache[hexutil.Uint64, json.RawMessage](recentBlocks)}
}

// announce has only what is known without a block's results, on a node that does not serve those.
func (h *heads) announce(ctx context.Context, head stream.RPCHeader) (any, error) {
	header := head.EthHeader
	number := hexutil.Uint64(header.Number.Uint64())
	if h.served {
		return h.whole(context.WithoutCancel(ctx), number)
	}
	return map[string]any{
		"number": number, "hash": head.Hash, "parentHash": header.ParentHash, "stateRoot": header.Root, "timestamp": hexutil.Uint64(header.Time),
	}, nil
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
