package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// TermsInPower are those of the set that signs the context's block.
func (k *Keeper) TermsInPower(ctx sdk.Context) (types.Terms, error) {
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return nil, err
	}
	return k.termsAt(ctx, history, ctx.BlockHeight())
}
