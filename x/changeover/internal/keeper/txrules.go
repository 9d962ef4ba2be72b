package keeper

import sdk "github.com/cosmos/cosmos-sdk/types"

// TxRules reports whether the chain has the rules of package txrules.
func (k *Keeper) TxRules(ctx sdk.Context) (bool, error) { return k.txRules.Has(ctx) }

// SetTxRules turns them on or off.
func (k *Keeper) SetTxRules(ctx sdk.Context, on bool) error {
	if !on {
		return k.txRules.Remove(ctx)
	}
	return k.txRules.Set(ctx, true)
}

// keepTxRules is for a chain from before version 4, which had no choice.
func (k *Keeper) keepTxRules(ctx sdk.Context) error { return k.SetTxRules(ctx, true) }
