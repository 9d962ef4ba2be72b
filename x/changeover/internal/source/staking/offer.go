package staking

import (
	"errors"
	"maps"

	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
)

// A validator that is left out is logged at this many blocks.
const complaintInterval = 100

// Offer is the set that staking itself would have returned to CometBFT, less the convicted. A key that [types.CheckKeyType] refuses
// has come in by no message, and is left out: to hold the whole set for it would keep the jailed and the unbonded in power.
func (s *Source) Offer(ctx sdk.Context) (handoff.Set, error) {
	bonded, err := s.bonded(ctx)
	if err != nil {
		return nil, err
	}
	rotations, err := family.Rotations(ctx, s.Staking)
	if err != nil {
		return nil, err
	}
	var members []handoff.Member
	for _, validator := range bonded {
		if next, rotates := rotations[string(validator.key.Address())]; rotates {
			validator.key = next
		}
		if err := types.CheckKeyType(validator.key.Type()); err != nil {
			if ctx.BlockHeight()%complaintInterval == 0 {
				ctx.Logger().Error("a bonded validator has no seat", "module", "x/"+types.ModuleName, "validator", sdk.ConsAddress(validator.key.Address()), "reason", err)
			}
			continue
		}
		key, err := cryptocodec.ToCmtProtoPublicKey(validator.key)
		if err != nil {
			return nil, err
		}
		members = append(members, types.MemberOf(types.KeyFromComet(key), validator.power))
	}
	set := handoff.NewSet(members...)
	barred, err := s.Barred(ctx, set)
	if s.SharesSlashing { // [Source.Activated] jails those for good
		maps.DeleteFunc(barred, func(address handoff.Address, _ bool) bool { return s.Slashing.IsTombstoned(ctx, address[:]) })
	}
	return set.Without(barred), err
}

// A staker is a validator as staking has recorded it.
type staker struct {
	key   cryptotypes.PubKey
	power int64
}

// bonded does not use GetLastValidators, which panics in a block that has lowered max_validators.
func (s *Source) bonded(ctx sdk.Context) (bonded []staker, failure error) {
	// Not from tokens, which may have moved since: an upgrade takes this set to be CometBFT's.
	err := s.Staking.IterateLastValidatorPowers(ctx, func(operator sdk.ValAddress, power int64) (stop bool) {
		var key cryptotypes.PubKey
		key, failure = s.keyOf(ctx, operator)
		bonded = append(bonded, staker{key, power})
		return failure != nil
	})
	return bonded, errors.Join(err, failure)
}

func (s *Source) keyOf(ctx sdk.Context, operator sdk.ValAddress) (cryptotypes.PubKey, error) {
	validator, err := s.Staking.GetValidator(ctx, operator)
	if err != nil {
		return nil, err
	}
	return validator.ConsPubKey()
}
