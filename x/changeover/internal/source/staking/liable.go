package staking

import (
	"errors"
	"time"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
)

var _ types.Staked = (*Source)(nil)

// Knows reports whether a validator answers for a key.
func (s *Source) Knows(ctx sdk.Context, address sdk.ConsAddress) bool {
	_, err := family.ValidatorThatSigned(ctx, s.Staking, address)
	return err == nil
}

// LiablePower counts the validator's tokens, and the entries that staking would slash. Staking takes its share of an offence's
// power from those entries, and all the rest from the present delegators: with any more, they would pay for stake that has gone.
func (s *Source) LiablePower(ctx sdk.Context, address sdk.ConsAddress, height int64) (int64, error) {
	validator, err := family.ValidatorThatSigned(ctx, s.Staking, address)
	if err != nil {
		return 0, err
	}
	operator, err := s.Staking.ValidatorAddressCodec().StringToBytes(validator.OperatorAddress)
	if err != nil {
		return 0, err
	}
	liable := validator.Tokens
	add := func(began int64, ends time.Time, balance math.Int) {
		if began >= height-sdk.ValidatorUpdateDelay && ends.After(ctx.BlockTime()) {
			liable = liable.Add(balance)
		}
	}
	unbondings, unread := s.Staking.GetUnbondingDelegationsFromValidator(ctx, operator)
	for _, unbonding := range unbondings {
		for _, entry := range unbonding.Entries {
			add(entry.CreationHeight, entry.CompletionTime, entry.InitialBalance)
		}
	}
	redelegations, err := s.Staking.GetRedelegationsFromSrcValidator(ctx, operator)
	for _, redelegation := range redelegations {
		for _, entry := range redelegation.Entries {
			add(entry.CreationHeight, entry.CompletionTime, entry.InitialBalance)
		}
	}
	// x/evidence would not import its record of an offence with no power.
	return max(1, s.Staking.TokensToConsensusPower(ctx, liable)), errors.Join(unread, err)
}
