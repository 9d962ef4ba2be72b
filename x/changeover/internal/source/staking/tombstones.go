package staking

import (
	"context"
	"errors"

	"cosmossdk.io/core/appmodule"
	evidencetypes "cosmossdk.io/x/evidence/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// SharedEvidence is the evidence module of another source, whose tombstones are in the same store as staking's.
type SharedEvidence struct {
	appmodule.HasBeginBlocker

	Source *Source
	// Late reports whether that source is out of power.
	Late func(sdk.Context) (bool, error)
}

// BeginBlock bans the staker of each key that late evidence tombstones.
func (e SharedEvidence) BeginBlock(goCtx context.Context) error {
	ctx := sdk.UnwrapSDKContext(goCtx)
	var unpunished []sdk.ConsAddress
	for i, offences := 0, ctx.CometInfo().GetEvidence(); i < offences.Len(); i++ {
		if address := offences.Get(i).Validator().Address(); !e.Source.Slashing.IsTombstoned(ctx, address) {
			unpunished = append(unpunished, address)
		}
	}
	if err := e.HasBeginBlocker.BeginBlock(ctx); err != nil || len(unpunished) == 0 {
		return err
	}
	late, err := e.Late(ctx)
	for _, address := range unpunished {
		if late && err == nil {
			err = e.Source.banIfConvicted(ctx, address)
		}
	}
	return err
}

// banIfConvicted jails for good the validator whose key has signed twice under another source. It lifts
// the tombstone, since x/evidence would otherwise never slash its stake for an offence in staking's own time.
func (s *Source) banIfConvicted(ctx sdk.Context, address sdk.ConsAddress) error {
	validator, err := s.Staking.GetValidatorByConsAddr(ctx, address)
	if errors.Is(err, stakingtypes.ErrNoValidatorFound) || !s.Slashing.HasValidatorSigningInfo(ctx, address) {
		return nil
	}
	info, unread := s.Slashing.GetValidatorSigningInfo(ctx, address)
	if err = errors.Join(err, unread); err != nil || !info.Tombstoned && !info.JailedUntil.Equal(evidencetypes.DoubleSignJailEndTime) {
		return err
	}
	info.Tombstoned, info.JailedUntil = false, evidencetypes.DoubleSignJailEndTime
	if err := s.Slashing.SetValidatorSigningInfo(ctx, address, info); err != nil || validator.Jailed {
		return err
	}
	return s.Slashing.Jail(ctx, address)
}
