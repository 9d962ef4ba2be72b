package types

import (
	"fmt"
	"unicode/utf8"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// MaxNameBytes bounds a listed validator's name, as staking bounds a moniker.
const MaxNameBytes = 70

// ListOf gives a plan's terms if it names a list. The plan need not have been unpacked.
func ListOf(plan Plan) (_ *ListTerms, namesList bool) {
	terms := &ListTerms{}
	if plan.Source.GetTypeUrl() != sdk.MsgTypeURL(terms) || terms.Unmarshal(plan.Source.Value) != nil {
		return nil, false
	}
	return terms, true
}

// Validate checks what can be checked without the chain's state.
func (t *ListTerms) Validate() error {
	for i, listed := range t.Validators {
		if _, err := listed.PubKey.Parse(); err != nil {
			return fmt.Errorf("validator %d: %w", i+1, err)
		}
		if len(listed.Name) > MaxNameBytes || !utf8.ValidString(listed.Name) {
			return fmt.Errorf("name of validator %d: it must be text of at most %d bytes", i+1, MaxNameBytes)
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
