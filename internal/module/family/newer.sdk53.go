package family

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
)

// CheckTxHandler is the SDK's, which has it from 0.53 on.
type CheckTxHandler = sdk.CheckTxHandler

// Distribute is x/distribution's turn at the beginning of a block.
func Distribute(ctx sdk.Context, distribution distrkeeper.Keeper) error {
	return distribution.BeginBlocker(ctx)
}
