package types

import (
	"errors"
	"fmt"
	"math/big"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// Portion is a share of an amount, rounded down.
func Portion(amount sdk.Coins, numerator, denominator int64) (part sdk.Coins) {
	for _, coin := range amount {
		product := new(big.Int).Mul(coin.Amount.BigIntMut(), big.NewInt(numerator))
		if product.Quo(product, big.NewInt(denominator)).Sign() > 0 {
			part = append(part, sdk.Coin{Denom: coin.Denom, Amount: math.NewIntFromBigIntMut(product)})
		}
	}
	return part
}

// Owed is what one of the roll's earners gets at its next turn.
func (r Roll) Owed(earner Earner, accrual Accrual, earnings Earnings) sdk.Coins {
	unsettled, _ := accrual.Pot.SafeSub(earnings.Settled...) // a negative amount has no portion
	return Portion(unsettled, earner.Power, r.TotalPower)
}

// Validate refuses a state on which a block could fail.
func (s PayrollState) Validate() error {
	err := errors.Join(s.Accrual.Pot.Validate(), s.Accrual.Held.Validate())
	for _, earnings := range s.Earnings {
		err = errors.Join(err, earnings.Paid.Validate(), earnings.Settled.Validate())
	}
	left := s.Roll.TotalPower
	for _, earner := range s.Roll.Earners {
		if earner.Power <= 0 || earner.Power > left || earner.Payee == "" {
			return fmt.Errorf("earner %X needs a payee, and a positive power within the payroll's total", earner.Address)
		}
		left -= earner.Power
	}
	if int(s.Accrual.Next) >= max(len(s.Roll.Earners), 1) {
		return fmt.Errorf("earner %d is next, and the payroll has %d", s.Accrual.Next, len(s.Roll.Earners))
	}
	return err
}
