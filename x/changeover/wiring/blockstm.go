package wiring

import (
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/cosmos"
)

// showStoresToBlockSTM does so as each block begins, since an application may set its runner at any time, and list its stores before it has ours.
func (c *Changeover) showStoresToBlockSTM(begin sdk.BeginBlocker) sdk.BeginBlocker {
	var keys []storetypes.StoreKey
	for _, name := range c.Stores() {
		keys = append(keys, c.cfg.Keys[name])
	}
	return func(ctx sdk.Context) (sdk.BeginBlock, error) {
		if err := cosmos.MendBlockSTM(c.cfg.App, keys...); err != nil {
			return sdk.BeginBlock{}, wrong(err)
		}
		return begin(ctx)
	}
}
