package staking

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

var (
	_ types.Namer     = (*Source)(nil)
	_ types.Paymaster = (*Source)(nil)
)

// Identities names the bonded validators. A payee is the account to which the commission is withdrawn.
func (s *Source) Identities(ctx sdk.Context) (_ types.Identities, failure error) {
	who := types.Identities{}
	err := s.Staking.IterateLastValidatorPowers(ctx, func(operator sdk.ValAddress, _ int64) (stop bool) {
		failure = s.identify(ctx, operator, who)
		return failure != nil
	})
	return who, errors.Join(err, failure)
}

func (s *Source) identify(ctx sdk.Context, operator sdk.ValAddress, who types.Identities) error {
	validator, err := s.Staking.GetValidator(ctx, operator)
	if err != nil {
		return err
	}
	address, err := validator.GetConsAddr()
	if err != nil {
		return err
	}
	payee, err := s.Distribution.GetDelegatorWithdrawAddr(ctx, sdk.AccAddress(operator))
	d := validator.Description
	who[types.AddressOf(address)] = types.Identity{
		Name: d.Moniker, Payee: payee.String(), Operator: validator.OperatorAddress,
		Details: types.Details{Identity: d.Identity, Website: d.Website, SecurityContact: d.SecurityContact, Details: d.Details},
	}
	return err
}

// Owed is the commission that has not been withdrawn.
func (s *Source) Owed(ctx sdk.Context, validator types.Identity) (sdk.Coins, error) {
	if validator.Operator == "" {
		return nil, nil
	}
	operator, err := s.Staking.ValidatorAddressCodec().StringToBytes(validator.Operator)
	if err != nil {
		return nil, err
	}
	accumulated, err := s.Distribution.GetValidatorAccumulatedCommission(ctx, operator)
	whole, _ := accumulated.Commission.TruncateDecimal()
	return whole, err
}
