package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cosmos/evm/mempool/txpool"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/singleflight"
)

// GetTransactionReceipt is for changeover. cosmos/evm gives the transaction's own gas as cumulativeGasUsed, but not among a block's receipts.
func (n nulls) GetTransactionReceipt(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	probe := n.tx(hash)
	if n.pool.Get(hash) != nil && n.stillWaits(ctx, hash, probe) { // cosmos/evm would wait for its block for longer than a call may last
		return json.RawMessage("null"), nil
	}
	answer, err := n.ask(ctx, probe, "eth_getTransactionReceipt", hash)
	if err != nil {
		return nil, err
	}
	var place struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	var receipt map[string]json.RawMessage
	if err = errors.Join(json.Unmarshal(answer, &place), json.Unmarshal(answer, &receipt)); err != nil || place.TransactionIndex == 0 {
		return answer, err
	}
	totals, err := n.gas.in(ctx, n.stock, place.BlockNumber)
	if err != nil {
		return nil, err
	} else if totals[hash] == nil {
		return nil, fmt.Errorf("block %d has no receipt for %s", place.BlockNumber, hash)
	}
	receipt["cumulativeGasUsed"] = totals[hash]
	return json.Marshal(receipt)
}

// stillWaits is true only if no block has the transaction. It gives a pending one a moment, since another node may have shown its block.
func (n nulls) stillWaits(ctx context.Context, hash common.Hash, probe probe) bool {
	const moment, poll = 1500 * time.Millisecond, 100 * time.Millisecond
	for deadline := time.Now().Add(moment); ; time.Sleep(poll) {
		if exists, err := probe(ctx); err != nil || exists {
			return false
		} else if n.pool.Status(hash) == txpool.TxStatusQueued || time.Now().After(deadline) {
			return true
		}
	}
}

// gasTotals has the cumulativeGasUsed of each of a block's transactions.
type gasTotals map[common.Hash]json.RawMessage

// cumulativeGas reads a block once for all the wallets that wait for it.
type cumulativeGas struct {
	recent  *lru.Cache[hexutil.Uint64, gasTotals]
	reading singleflight.Group
}

func newCumulativeGas() *cumulativeGas {
	const recentBlocks = 64
	return &cumulativeGas{recent: lru.NewCache[hexutil.Uint64, gasTotals](recentBlocks)}
}

func (c *cumulativeGas) in(ctx context.Context, stock *ethrpc.Client, block hexutil.Uint64) (gasTotals, error) {
	read, err, _ := c.reading.Do(block.String(), func() (any, error) {
		if totals, ok := c.recent.Get(block); ok {
			return totals, nil
		}
		var receipts []struct {
			TransactionHash   common.Hash
			CumulativeGasUsed json.RawMessage
		}
		if err := stock.CallContext(context.WithoutCancel(ctx), &receipts, "eth_getBlockReceipts", block); err != nil {
			return nil, err
		}
		totals := gasTotals{}
		for _, receipt := range receipts {
			totals[receipt.TransactionHash] = receipt.CumulativeGasUsed
		}
		c.recent.Add(block, totals)
		return totals, nil
	})
	totals, _ := read.(gasTotals)
	return totals, err
}
