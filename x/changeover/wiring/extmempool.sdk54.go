//go:build ignore

package wiring

import (
	"context"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

// BaseApp gives its reason for a removal only to a mempool of this type. The EVM's learns from it which nonces a block has used.
var _ mempool.ExtMempool = aroundMempool{}

func (m aroundMempool) RemoveWithReason(ctx context.Context, tx sdk.Tx, reason mempool.RemoveReason) error {
	if block, ok := ctx.(sdk.Context); ok { // what the mempool does with it must cost the transaction nothing, and change nothing
		ctx, _ = block.WithGasMeter(storetypes.NewInfiniteGasMeter()).CacheContext()
	}
	return remove(tx, func() error { return mempool.RemoveWithReason(ctx, m.Mempool, tx, reason) })
}
