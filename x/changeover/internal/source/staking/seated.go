package staking

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
)

// Activated has nothing to do unless the slashing module is shared: staking's hooks have already run.
func (s *Source) Activated(ctx sdk.Context, set handoff.Set) error {
	for _, member := range set {
		if err := s.makePunishable(ctx, member.Address[:]); err != nil {
			return err
		}
	}
	return nil
}

// makePunishable does what slashing's hooks would, since a consumer's democracy staking has none.
// It also bans a validator whose key was tombstoned under the other source.
func (s *Source) makePunishable(ctx sdk.Context, address sdk.ConsAddress) error {
	if !s.SharesSlashing {
		return nil
	}
	validator, err := s.Staking.GetValidatorByConsAddr(ctx, address)
	if errors.Is(err, stakingtypes.ErrNoValidatorFound) { // its key is being rotated, or its stake has gone
		return nil
	}
	if err != nil {
		return err
	}
	operator, err := s.Staking.ValidatorAddressCodec().StringToBytes(validator.OperatorAddress)
	if err != nil {
		return err
	}
	if _, unknown := s.Slashing.GetPubkey(ctx, address.Bytes()); unknown != nil { // x/evidence would ignore its offences
		if err := s.Slashing.Hooks().AfterValidatorCreated(ctx, operator); err != nil {
			return err
		}
	}
	switch {
	case !s.Slashing.HasValidatorSigningInfo(ctx, address): // x/slashing would fail the block on its vote
		return s.Slashing.Hooks().AfterValidatorBonded(ctx, address, operator)
	case !validator.Jailed: // as it would be, had staking convicted it
		return s.banIfConvicted(ctx, address)
	}
	return nil
}
