package community

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
)

// Move sends coins from one module account to another, and returns those that went. A token that the bank
// refuses stays where it is, or a send restriction would let one fee halt the chain.
func Move(ctx sdk.Context, bank bankkeeper.Keeper, from, to string, coins sdk.Coins) (moved sdk.Coins) {
	send := func(coins ...sdk.Coin) bool {
		trial, keep := ctx.CacheContext()
		if bank.SendCoinsFromModuleToModule(trial, from, to, coins) != nil {
			return false
		}
		keep()
		return true
	}
	if coins.IsZero() || send(coins...) {
		return coins
	}
	for _, coin := range coins {
		if send(coin) {
			moved = append(moved, coin)
		}
	}
	return moved
}
