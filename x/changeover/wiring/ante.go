package wiring

import sdk "github.com/cosmos/cosmos-sdk/types"

// probe is a transaction that only this package can make, to learn who sees transactions first.
type probe struct {
	sdk.Tx
	seen *bool
}

func (c *Changeover) admitHeartbeats(ordinary sdk.AnteHandler) sdk.AnteHandler {
	handler := c.keeper.Ante(ordinary)
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		if p, probing := tx.(probe); probing {
			*p.seen = true
			return ctx, nil
		}
		return handler(ctx, tx, simulate)
	}
}

func (c *Changeover) admitsHeartbeats() (seen bool) {
	defer func() { _ = recover() }() // another handler may make anything of an empty transaction
	_, _ = c.cfg.App.AnteHandler()(sdk.Context{}, probe{seen: &seen}, false)
	return seen
}
