package wiring

import (
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// settleTxRules begins a block. It stores the application's choice, if that has made one, so that a later release keeps it.
func (c *Changeover) settleTxRules(ctx sdk.Context) error {
	ctx = ctx.WithGasMeter(storetypes.NewInfiniteGasMeter())
	stored, err := c.keeper.TxRules(ctx)
	if chosen := c.cfg.TxRules; err == nil && chosen != nil && *chosen != stored {
		return c.keeper.SetTxRules(ctx, *chosen)
	}
	c.storedTxRules.Store(stored)
	return err
}

// hasTxRules is asked for each transaction of a block, and so reads no state.
func (c *Changeover) hasTxRules() bool {
	if c.cfg.TxRules != nil {
		return *c.cfg.TxRules
	}
	return c.storedTxRules.Load()
}
