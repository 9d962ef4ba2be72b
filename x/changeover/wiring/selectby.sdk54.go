//go:build ignore

package wiring

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

func (m aroundMempool) SelectBy(ctx context.Context, txs [][]byte, take func(sdk.Tx) bool) {
	mempool.SelectBy(ctx, m.Mempool, txs, take)
}
