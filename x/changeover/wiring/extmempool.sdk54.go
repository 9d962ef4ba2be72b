//go:build ignore

package wiring

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

// BaseApp gives its reason for a removal only to a mempool of this type. The EVM's learns from it which nonces a block has used.
var _ mempool.ExtMempool = aroundMempool{}

func (m aroundMempool) RemoveWithReason(ctx context.Context, tx sdk.Tx, reason mempool.RemoveReason) error {
	if isHeartbeat(tx) {
		return nil
	}
	return mempool.RemoveWithReason(ctx, m.Mempool, tx, reason)
}
