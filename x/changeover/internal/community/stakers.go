package community

import (
	"context"
	"errors"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// Stakers lists the bonded validators that are not jailed, and adds up their tokens. The bonded pool's balance is not that sum once bond_denom has changed.
// It does not use staking's index by power, which has every validator that anyone has ever registered.
func Stakers(ctx context.Context, staking *stakingkeeper.Keeper) (validators []stakingtypes.ValidatorI, tokens math.Int, failure error) {
	tokens = math.ZeroInt()
	err := staking.IterateLastValidatorPowers(ctx, func(operator sdk.ValAddress, _ int64) (stop bool) {
		var validator stakingtypes.Validator
		if validator, failure = staking.GetValidator(ctx, operator); failure == nil && !validator.Jailed {
			validators, tokens = append(validators, validator), tokens.Add(validator.Tokens)
		}
		return failure != nil
	})
	return validators, tokens, errors.Join(err, failure)
}
