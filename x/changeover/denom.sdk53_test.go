package changeover_test

import stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

func setBondDenom(p *stakingtypes.Params, denom string) { p.BondDenom = denom }
