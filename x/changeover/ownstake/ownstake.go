// Package ownstake is the source that every chain starts on: the validators of
// its own staking module, paid and punished by the SDK's stock modules.
package ownstake

import (
	"context"
	"time"

	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	sdk "github.com/cosmos/cosmos-sdk/types"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"

	"changeover/handoff"
	"changeover/x/changeover/types"
)

// Source is the chain's own staking, and the stock keepers around it.
type Source struct {
	Staking      *stakingkeeper.Keeper
	Distribution distrkeeper.Keeper
	Slashing     slashingkeeper.Keeper
	Evidence     evidencekeeper.Keeper
}

// Offer is the set that staking itself would have returned to CometBFT.
func (s *Source) Offer(ctx sdk.Context) (handoff.Set, error) {
	validators, err := s.Staking.GetLastValidators(ctx)
	if err != nil {
		return nil, err
	}
	members := make([]handoff.Member, len(validators))
	for i, validator := range validators {
		key, err := validator.CmtConsPublicKey()
		if err != nil {
			return nil, err
		}
		operator, err := s.Staking.ValidatorAddressCodec().StringToBytes(validator.OperatorAddress)
		if err != nil {
			return nil, err
		}
		// Not from its tokens, which may have moved since: an upgrade takes this set to be CometBFT's.
		power, err := s.Staking.GetLastValidatorPower(ctx, operator)
		if err != nil {
			return nil, err
		}
		members[i] = types.MemberOf(types.KeyFromComet(key), power)
	}
	return handoff.NewSet(members...), nil
}

// Seated has nothing to do: staking's hooks have already run.
func (*Source) Seated(sdk.Context, handoff.Set) error { return nil }

// Reckon pays the last commit's signers and counts who missed it.
func (s *Source) Reckon(ctx sdk.Context) error {
	if err := s.Distribution.BeginBlocker(ctx); err != nil {
		return err
	}
	return slashing.BeginBlocker(ctx, s.Slashing)
}

// Judge slashes, jails and tombstones.
func (s *Source) Judge(ctx sdk.Context) error { return s.Evidence.BeginBlocker(ctx) }

// EndBlock has nothing to do: staking ends every block, whoever signs it.
func (*Source) EndBlock(sdk.Context) error { return nil }

// UnbondingTime is staking's.
func (s *Source) UnbondingTime(ctx context.Context) (time.Duration, error) {
	return s.Staking.UnbondingTime(ctx)
}
