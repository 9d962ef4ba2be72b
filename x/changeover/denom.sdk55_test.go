//go:build ignore

package changeover_test

import stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

// setBondDenom moves the fee too, which x/staking wants in the same coin.
func setBondDenom(p *stakingtypes.Params, denom string) {
	p.BondDenom, p.KeyRotationFee.Denom = denom, denom
}
