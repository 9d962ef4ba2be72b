package wiring

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

// aroundMempool keeps heartbeats from the application's mempool, and keeps that mempool from deciding a result.
type aroundMempool struct{ mempool.Mempool }

func (m aroundMempool) Remove(tx sdk.Tx) error {
	return remove(tx, func() error { return m.Mempool.Remove(tx) })
}

// remove has one way to fail, which is the one that BaseApp overlooks. Any other would fail the transaction in a block,
// on those nodes alone that have such a mempool. The SDK's own panic on a transaction that leaves its key out.
func remove(tx sdk.Tx, fromMempool func() error) (err error) {
	if isHeartbeat(tx) {
		return nil
	}
	defer func() {
		if recover() != nil || err != nil {
			err = mempool.ErrTxNotFound
		}
	}()
	return fromMempool()
}
