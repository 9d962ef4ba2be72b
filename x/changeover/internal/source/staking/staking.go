// Package staking is the source that most chains start on, and may return to: the validators of
// its own staking module, paid and punished by the SDK's stock modules.
package staking

import (
	"context"
	"errors"
	"slices"

	"cosmossdk.io/math"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	evidencetypes "cosmossdk.io/x/evidence/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/types"
)

// Source is the chain's own staking, and the stock keepers around it.
type Source struct {
	Staking      *stakingkeeper.Keeper
	Distribution distrkeeper.Keeper
	Slashing     slashingkeeper.Keeper
	Evidence     evidencekeeper.Keeper
	// Treasury is where distribution finds the fees, if not in the fee collector.
	Treasury community.Treasury
	// Wrapped has the chain's own versions of those three modules, by name. They take the place of the keepers' blockers.
	Wrapped map[string]voters.Voter
	// SharesSlashing says that another source has x/slashing among its voters.
	SharesSlashing bool
	// Barred picks the keys that have signed twice. Staking knows nothing of those that did so under another source.
	Barred func(sdk.Context, handoff.Set) (handoff.AddressSet, error)
}

var _ types.SourceKind = (*Source)(nil)

// Terms is how a plan names the chain's own staking.
func (*Source) Terms() types.Terms { return &types.StakingTerms{} }

// Prepare has nothing to do: staking keeps its set up to date whoever signs.
func (*Source) Prepare(sdk.Context, types.Terms) error { return nil }

// Source is the same on any terms.
func (s *Source) Source(types.Terms) types.Source { return s }

// CheckNewest has nothing to check: the set is read where it is made.
func (*Source) CheckNewest(sdk.Context) error { return nil }

// CountedBySlashing is always so.
func (*Source) CountedBySlashing() bool { return true }

// HandleLastCommit pays the last commit's signers and counts who missed it.
func (s *Source) HandleLastCommit(ctx sdk.Context, commit types.LastCommit) error {
	var paid, counted []abci.VoteInfo
	for _, vote := range commit.Unexcused(ctx).VoteInfos() {
		// The stock modules fail the block on a signer whose stake has gone. A held update can keep one active for that long.
		validator, err := family.ValidatorThatSigned(ctx, s.Staking, vote.Validator.Address)
		if errors.Is(err, stakingtypes.ErrNoValidatorFound) || err == nil && validator.IsUnbonded() {
			continue
		}
		if err != nil {
			return err
		}
		// They know it only by its newest key, and a hold can keep an older one in power.
		if vote.Validator.Address, err = validator.GetConsAddr(); err != nil {
			return err
		}
		paid = append(paid, vote)
		if commit.Held { // x/slashing would take from those who have stayed the share of all who left during the hold
			vote.Validator.Power = min(vote.Validator.Power, validator.PotentialConsensusPower(s.Staking.PowerReduction(ctx)))
		}
		counted = append(counted, vote)
	}
	if err := s.distribute(ctx.WithVoteInfos(paid)); err != nil {
		return err
	}
	if err := uptime.StartMissing(ctx, s.Slashing, counted); err != nil {
		return err
	}
	trial, keep := ctx.WithVoteInfos(counted).CacheContext()
	switch err := s.punishDowntime(trial); { // an error would fail the block, and only a chain that runs can mend its cause
	case errors.Is(err, sdkerrors.ErrInsufficientFunds):
		ctx.Logger().Error("downtime is not punished while staking's pool is short: set bond_denom back, or fund the pool in an upgrade",
			"module", "x/"+types.ModuleName, "err", err)
	case err != nil:
		ctx.Logger().Error("downtime could not be counted or punished", "module", "x/"+types.ModuleName, "err", err)
	default:
		keep()
	}
	return nil
}

func (s *Source) punishDowntime(ctx sdk.Context) error {
	if own, wrapped := s.Wrapped[slashingtypes.ModuleName]; wrapped {
		return own.ShowVotes(ctx)
	}
	return slashing.BeginBlocker(ctx, s.Slashing)
}

// HandleEvidence slashes, jails and tombstones.
func (s *Source) HandleEvidence(ctx sdk.Context) error {
	offences := ctx.CometInfo().GetEvidence()
	for i := range offences.Len() { // again, since an export loses slashing's record of keys
		if err := s.makePunishable(ctx, offences.Get(i).Validator().Address()); err != nil {
			return err
		}
	}
	if own, wrapped := s.Wrapped[evidencetypes.ModuleName]; wrapped {
		return own.ShowEvidence(ctx)
	}
	return s.Evidence.BeginBlocker(ctx)
}

// EndBlock has nothing to do: staking ends every block, whoever signs it.
func (*Source) EndBlock(sdk.Context, types.Terms) error { return nil }

// Alarm is raised while a change of bond_denom has left the bonded pool short, since staking may then be unable to change its set.
func (s *Source) Alarm(ctx sdk.Context) (_ string, failure error) {
	denom, err := s.Staking.BondDenom(ctx)
	pool := s.bondedPool(ctx)
	if err != nil || !slices.ContainsFunc(pool, func(coin sdk.Coin) bool { return coin.Denom != denom }) {
		return "", err
	}
	left := pool.AmountOf(denom)
	err = s.Staking.IterateLastValidatorPowers(ctx, func(operator sdk.ValAddress, _ int64) (stop bool) {
		var validator stakingtypes.Validator
		if validator, failure = s.Staking.GetValidator(ctx, operator); failure == nil {
			left = left.Sub(validator.Tokens)
		}
		return failure != nil
	})
	if err = errors.Join(err, failure); err != nil || !left.IsNegative() {
		return "", err
	}
	return "the bonded pool is short of " + denom + ", so staking may be unable to punish or unbond anyone: set bond_denom back, or fund the pool in an upgrade", nil
}

func (s *Source) bondedPool(ctx context.Context) sdk.Coins {
	return s.Treasury.Bank.GetAllBalances(ctx, authtypes.NewModuleAddress(stakingtypes.BondedPoolName))
}

// Penalty is the share of its stake that a validator loses for signing twice.
func (s *Source) Penalty(ctx context.Context) (math.LegacyDec, error) {
	return s.Slashing.SlashFractionDoubleSign(ctx)
}

// Coin is bond_denom, and whether the bonded pool covers under half of the stake in that and has more of another.
// To be short is not enough: once some of each has been bonded, it is short of both. Staking counts a unit of any coin as one token.
func (s *Source) Coin(ctx context.Context) (denom string, stranded bool, _ error) {
	denom, err := s.Staking.BondDenom(ctx)
	if err != nil {
		return "", false, err
	}
	_, tokens, err := community.Stakers(ctx, s.Staking)
	pool := s.bondedPool(ctx)
	held := pool.AmountOf(denom)
	return denom, held.MulRaw(2).LT(tokens) && slices.ContainsFunc(pool, func(other sdk.Coin) bool { return other.Amount.GT(held) }), err
}
