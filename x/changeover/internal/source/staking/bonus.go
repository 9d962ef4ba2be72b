package staking

import (
	"errors"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
)

// PayBonus shares an amount from the community pool among signers by power, as
// an ordinary reward.
func (s *Source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	pool, err := s.Distribution.FeePool.Get(ctx)
	if err != nil {
		return nil, err
	}
	bonus, total := sdk.NewDecCoinsFromCoins(amount...), signers.Total()
	if bonus.IsZero() {
		return nil, nil
	}

	var paid sdk.DecCoins
	for _, signer := range signers {
		validator, err := family.ValidatorThatSigned(ctx, s.Staking, signer.Address[:])
		if errors.Is(err, stakingtypes.ErrNoValidatorFound) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if validator.Tokens.IsZero() { // the delegators' part would go to the community pool
			validator.Commission.Rate = math.LegacyOneDec()
		}
		share := bonus.MulDecTruncate(math.LegacyNewDec(signer.Power).QuoTruncate(math.LegacyNewDec(total)))
		if err := s.Distribution.AllocateTokensToValidator(ctx, validator, share); err != nil {
			return nil, err
		}
		paid = paid.Add(share...)
	}
	pool.CommunityPool = pool.CommunityPool.Sub(paid)
	return paid, s.Distribution.FeePool.Set(ctx, pool)
}
