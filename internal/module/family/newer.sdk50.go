//go:build ignore

package family

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
)

// CheckTxHandler stays nil on SDK 0.50, whose BaseApp has none.
type CheckTxHandler = *struct{}

// Distribute is x/distribution's turn at the beginning of a block.
func Distribute(ctx sdk.Context, keeper distrkeeper.Keeper) error {
	return distribution.BeginBlocker(ctx, keeper)
}
