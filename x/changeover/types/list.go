package types

import (
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// Validate checks what can be checked without the chain's state.
func (t *ListTerms) Validate() error {
	for i, listed := range t.Validators {
		if _, err := listed.PubKey.Parse(); err != nil {
			return fmt.Errorf("validator %d: %w", i+1, err)
		}
		if _, err := sdk.AccAddressFromBech32(listed.Payee); err != nil && listed.Payee != "" {
			return fmt.Errorf("payee of validator %d: %w", i+1, err)
		}
	}
	if pay := handoff.Fraction(t.Pay); pay != (handoff.Fraction{}) && !pay.IsShare() {
		return fmt.Errorf("pay is %s, but must be from 0 to 1", pay)
	}
	return t.Set().Validate()
}

// Set is everyone on the list.
func (t *ListTerms) Set() handoff.Set {
	return handoff.NewSet(convert(t.Validators, ListedValidator.Member)...)
}

// Member is the validator as a set holds it.
func (l ListedValidator) Member() handoff.Member { return MemberOf(l.PubKey, l.Power) }
