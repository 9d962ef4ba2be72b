package wiring

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"

	"example.org/changeover/x/changeover/types"
)

// spareMempool keeps heartbeats from a mempool of the application's own. The SDK's sort by a transaction's first
// signature, and a heartbeat has none. They would fail it even in a block, and so split the chain from nodes that have no such mempool.
func (c *Changeover) spareMempool() {
	if _, none := c.cfg.App.Mempool().(mempool.NoOpMempool); !none {
		c.cfg.App.SetMempool(withoutHeartbeats{c.cfg.App.Mempool()})
	}
}

type withoutHeartbeats struct{ mempool.Mempool }

func (m withoutHeartbeats) Insert(ctx context.Context, tx sdk.Tx) error {
	if isHeartbeat(tx) {
		return nil
	}
	return m.Mempool.Insert(ctx, tx)
}

func (m withoutHeartbeats) Remove(tx sdk.Tx) error {
	if isHeartbeat(tx) {
		return nil
	}
	return m.Mempool.Remove(tx)
}

func isHeartbeat(tx sdk.Tx) bool {
	messages := tx.GetMsgs()
	return len(messages) == 1 && sdk.MsgTypeURL(messages[0]) == sdk.MsgTypeURL(&types.MsgHeartbeat{})
}
