package staking

import (
	"cmp"
	"errors"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/types"
)

// PayStakers shares the fees by stake, for a block that others signed.
func (s *Source) PayStakers(ctx sdk.Context) error {
	bonded, err := s.bonded(ctx)
	if err != nil {
		return err
	}
	votes := make([]abci.VoteInfo, len(bonded))
	for i, m := range bonded {
		votes[i].Validator = abci.Validator{Address: m.key.Address(), Power: m.power}
	}
	return s.distribute(ctx.WithVoteInfos(votes))
}

func (s *Source) distribute(ctx sdk.Context) error {
	if err := s.Treasury.Collect(ctx); err != nil {
		return err
	}
	if own, wrapped := s.Wrapped[distrtypes.ModuleName]; wrapped {
		return own.ShowVotes(ctx)
	}
	trial, keep := ctx.CacheContext()
	if family.Distribute(trial, s.Distribution) != nil {
		return s.distributeWhatMoves(ctx)
	}
	keep()
	return nil
}

// distributeWhatMoves does x/distribution's work when that fails, as it does on one fee in a token whose issuer restricts it.
func (s *Source) distributeWhatMoves(ctx sdk.Context) error {
	pool, from := community.Pool{Distribution: s.Distribution, Bank: s.Treasury.Bank}, cmp.Or(s.Treasury.Account, authtypes.FeeCollectorName)
	fees, fundErr := pool.Fund(ctx, from, pool.Bank.GetAllBalances(ctx, authtypes.NewModuleAddress(from)))
	tax, err := s.Distribution.GetCommunityTax(ctx)
	if err = errors.Join(err, fundErr); err != nil {
		return err
	}
	var earners []handoff.Member
	for _, vote := range ctx.VoteInfos() {
		earners = append(earners, handoff.Member{Address: types.AddressOf(vote.Validator.Address), Power: vote.Validator.Power})
	}
	rewards, _ := sdk.NewDecCoinsFromCoins(fees...).MulDecTruncate(math.LegacyOneDec().Sub(tax)).TruncateDecimal()
	if _, err := s.PayBonus(ctx, rewards, handoff.NewSet(earners...)); err != nil {
		return err
	}
	return pool.PassOn(ctx)
}
