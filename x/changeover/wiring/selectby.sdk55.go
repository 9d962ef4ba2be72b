//go:build ignore

package wiring

import (
	"context"

	"github.com/cosmos/cosmos-sdk/types/mempool"
)

func (m aroundMempool) SelectBy(ctx context.Context, txs [][]byte, take func(mempool.PooledTx) bool) {
	mempool.SelectBy(ctx, m.Mempool, txs, take)
}
