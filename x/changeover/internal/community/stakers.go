package community

import (
	"context"

	"cosmossdk.io/math"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// Stakers lists the bonded validators, and adds up their tokens. The bonded pool's balance is not that sum once bond_denom has changed.
// It does not use GetBondedValidatorsByPower, which takes memory for max_validators, however many that is.
func Stakers(ctx context.Context, staking *stakingkeeper.Keeper) (validators []stakingtypes.ValidatorI, tokens math.Int, _ error) {
	tokens = math.ZeroInt()
	err := staking.IterateBondedValidatorsByPower(ctx, func(_ int64, validator stakingtypes.ValidatorI) (stop bool) {
		validators, tokens = append(validators, validator), tokens.Add(validator.GetTokens())
		return false
	})
	return validators, tokens, err
}
