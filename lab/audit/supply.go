package audit

import (
	"bytes"

	sdkmath "cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	minttypes "github.com/cosmos/cosmos-sdk/x/mint/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// supplyIsConserved allows for inflation by the mint module, and for what is burned. On a team's own chain any module
// may mint, by rules that are not known here. Its supply must still be what its blocks' events add up to.
func (a *auditor) supplyIsConserved(chain *history.Chain, denom string) {
	key := history.SupplyKey(denom)
	last := a.finalState(chain, key, "the supply of "+chain.ID)
	if last == nil {
		return
	}
	first := chain.Proven(key)[0]
	if first.At.After(a.Marked(record.LoadBegan)) {
		a.missingf("a proof of the supply of %s from before the load", chain.ID)
	}
	supply, teams := amountIn(first), chain == a.Main && a.Manifest.Daemon != nil
	stockInflation := true
	for i, block := range chain.Between(first.Response.Height, last.Response.Height) {
		if block.Body == nil {
			return // 1.4 says so
		}
		inflated, otherwise, burned := supplyChanges(block, denom)
		if teams && i == 0 { // the SDK's own mints in every block, if it may mint at all
			most, known := mostInflation(chain, supply)
			stockInflation = known && inflated.IsPositive() == most.IsPositive() && inflated.LTE(most)
		}
		if !stockInflation {
			inflated, otherwise = sdkmath.ZeroInt(), otherwise.Add(inflated)
		}
		if inflated.IsPositive() && !a.mayMint(block, chain, supply, inflated) {
			return
		}
		if supply = supply.Add(inflated).Sub(burned); teams && otherwise.IsPositive() {
			supply = supply.Add(otherwise)
			a.check.Caveat = "The chain mints " + denom + " by rules of its own. The supply was held to its events, and they to no limit."
		}
	}
	if !supply.Equal(amountIn(last)) {
		a.failf("the supply of %s is %s at height %d, where inflation and burning leave %s", chain.ID, amountIn(last), last.Response.Height, supply)
	}
}

// supplyChanges adds up what a block's events say that the mint module minted, that others did, and that was burned.
func supplyChanges(block *history.Block, denom string) (inflated, otherwise, burned sdkmath.Int) {
	inflated, otherwise, burned = sdkmath.ZeroInt(), sdkmath.ZeroInt(), sdkmath.ZeroInt()
	for _, change := range block.Body.Supply {
		_, by, _ := bech32.DecodeAndConvert(change.By)
		switch amount := change.Coins.AmountOf(denom); {
		case change.Burned:
			burned = burned.Add(amount)
		case bytes.Equal(by, authtypes.NewModuleAddress("mint")):
			inflated = inflated.Add(amount)
		default:
			otherwise = otherwise.Add(amount)
		}
	}
	return inflated, otherwise, burned
}

// mostInflation is what a block may mint, at the highest inflation that proven parameters allow.
func mostInflation(chain *history.Chain, supply sdkmath.Int) (_ sdkmath.Int, known bool) {
	var params minttypes.Params
	answer := chain.LastProven(history.MintKey())
	if answer == nil || params.Unmarshal(answer.Response.Value) != nil || params.Validate() != nil {
		return sdkmath.ZeroInt(), false
	}
	return params.InflationMax.MulInt(supply).QuoInt(sdkmath.NewIntFromUint64(params.BlocksPerYear)).Ceil().TruncateInt(), true
}

// mayMint holds what a block's events say was minted, which no header covers, to that.
func (a *auditor) mayMint(block *history.Block, chain *history.Chain, supply, minted sdkmath.Int) bool {
	most, known := mostInflation(chain, supply)
	if !known {
		a.missingf("a proof of the inflation of %s", chain.ID)
	} else if minted.GT(most) {
		a.failf("%s block %d minted %s, where its inflation allows %s", chain.ID, block.Height, minted, most)
	}
	return known && minted.LTE(most)
}
