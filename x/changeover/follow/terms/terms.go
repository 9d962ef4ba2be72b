// Package terms is how a plan names a chain to follow. It stands apart from the rest of that source, since every
// release must be able to read the chain's past plans and proposals, even one that does not have the source.
package terms

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"

	"example.org/changeover/handoff"
	changeover "example.org/changeover/x/changeover/types"
)

// MaxMembers is the largest set that can be followed. It bounds the work of a block.
const MaxMembers = 1000

// OperatorBytes reads an operator's address, whatever the provider's prefix.
func OperatorBytes(operator string) ([]byte, error) {
	_, raw, err := bech32.DecodeAndConvert(operator)
	if err != nil || len(raw) == 0 || len(raw) > address.MaxAddrLen {
		return nil, fmt.Errorf("%q is not an operator's address", operator)
	}
	return raw, nil
}

// WithDefaults spells the defaults out.
func (t Terms) WithDefaults() Terms {
	t.PowerCap = cmp.Or(t.PowerCap, changeover.Fraction{Numerator: 1, Denominator: 5})
	t.MinValidators = cmp.Or(t.MinValidators, fewestUnder(t.PowerCap))
	t.DailyTurnover = cmp.Or(t.DailyTurnover, changeover.Fraction{Numerator: 1, Denominator: 4})
	t.Delay, t.Step, t.MaxSilence = cmp.Or(t.Delay, time.Hour), cmp.Or(t.Step, time.Hour), cmp.Or(t.MaxSilence, 24*time.Hour)
	return t
}

// fewestUnder is how many seats it takes for none to be above a cap.
func fewestUnder(limit changeover.Fraction) int64 {
	return (limit.Denominator-1)/max(limit.Numerator, 1) + 1
}

// MaxHeaderAge is how old a header may be when a proof names it. However short the delay, a courier has a minute.
func (t Terms) MaxHeaderAge() time.Duration { return max(t.WithDefaults().Delay, time.Minute) }

// Validate checks what can be checked without the chain's state.
func (t *Terms) Validate() error {
	if err := host.ClientIdentifierValidator(t.ClientId); err != nil {
		return fmt.Errorf("client id %q: %w", t.ClientId, err)
	}
	if strings.TrimSpace(t.ChainId) == "" || len(t.ChainId) > cmttypes.MaxChainIDLen {
		return fmt.Errorf("the provider's chain id %q must have 1 to %d bytes", t.ChainId, cmttypes.MaxChainIDLen)
	}
	full := t.WithDefaults()
	whole, third := handoff.Fraction{Numerator: 1, Denominator: 1}, handoff.Fraction{Numerator: 1, Denominator: 3}
	err := errors.Join(checkShare("min opted in", full.MinOptedIn, whole), checkShare("the power cap", full.PowerCap, whole),
		checkShare("the daily turnover", full.DailyTurnover, third))
	switch pay := handoff.Fraction(t.Pay); {
	case err != nil:
		return err
	case pay != (handoff.Fraction{}) && !pay.IsShare():
		return fmt.Errorf("pay is %s, but must be from 0 to 1", pay)
	case full.MinValidators < fewestUnder(full.PowerCap) || full.MinValidators > MaxMembers:
		return fmt.Errorf("min validators is %d, but with a power cap of %s must be from %d to %d",
			full.MinValidators, handoff.Fraction(full.PowerCap), fewestUnder(full.PowerCap), MaxMembers)
	case full.Delay < 0 || full.Step < 0:
		return fmt.Errorf("the delay is %s and the step %s, but neither may be negative", full.Delay, full.Step)
	case full.MaxSilence/3 < full.Delay:
		return fmt.Errorf("max silence is %s, but must be at least three times the delay of %s: the set that counts can be that old", full.MaxSilence, full.Delay)
	case len(t.Allow) > 0 && int64(len(t.Allow)) < full.MinValidators:
		return fmt.Errorf("only %d operators are allowed, and min validators is %d", len(t.Allow), full.MinValidators)
	}
	named := map[string]bool{}
	for _, operator := range slices.Concat(t.Allow, t.Deny) {
		raw, err := OperatorBytes(operator)
		if err != nil {
			return err
		}
		if named[string(raw)] {
			return fmt.Errorf("allow and deny name %s twice", operator)
		}
		named[string(raw)] = true
	}
	return nil
}

func checkShare(name string, value changeover.Fraction, most handoff.Fraction) error {
	if share := handoff.Fraction(value); !share.IsShare() || share.Numerator == 0 || share.Compare(most) > 0 {
		return fmt.Errorf("%s is %s, but must be above 0 and at most %s", name, share, most)
	}
	return nil
}

// Admission gives the test of allow and deny. It compares addresses whatever their prefixes.
func (t Terms) Admission() func(operator string) bool {
	bytesOf := func(operator string) string {
		raw, _ := OperatorBytes(operator) // what is no address matches none
		return string(raw)
	}
	named := map[string]bool{}
	for i, operator := range slices.Concat(t.Allow, t.Deny) {
		named[bytesOf(operator)] = i < len(t.Allow)
	}
	return func(operator string) bool {
		allowed, found := named[bytesOf(operator)]
		return allowed || !found && len(t.Allow) == 0
	}
}

// Same reports whether both come to the same terms.
func (t Terms) Same(other Terms) bool {
	a, _ := new(t.WithDefaults()).Marshal() // any duration can be written
	b, _ := new(other.WithDefaults()).Marshal()
	return slices.Equal(a, b)
}
