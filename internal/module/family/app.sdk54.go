//go:build ignore

package family

import (
	"cmp"
	"context"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	dbm "github.com/cosmos/cosmos-db"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
)

// Create builds an application.
func Create(newApp servertypes.AppCreator, logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
	return newApp(logger, db, options)
}

// Authority is the address that governs, given the one that the keepers were built with.
func Authority(ctx sdk.Context, builtWith string) string {
	return cmp.Or(ctx.ConsensusParams().Authority.GetAuthority(), builtWith)
}

// TxIndex is the place of a context's transaction in its block. It is zero on SDK 0.53.
func TxIndex(ctx sdk.Context) int { return ctx.TxIndex() }

// BondedTokens is all that is bonded in x/staking.
func BondedTokens(ctx context.Context, staking *stakingkeeper.Keeper) (math.Int, error) {
	return staking.TotalValidatorPower(ctx)
}
