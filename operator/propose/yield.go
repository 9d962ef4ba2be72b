package propose

import (
	"fmt"

	"example.org/changeover/internal/overview"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// yieldChange tells the voters, who are the stakers, what the signers' pay does to their own rewards.
// It is a bound: the pay of a signer that misses a block, or names no payee, goes to the stakers.
func (c *Choices) yieldChange() string {
	was := c.standing.InPower.GetPay()
	if followed := (&followtypes.Terms{}); c.TermsInPower(followed) {
		was = followed.Pay
	}
	switch before, after := leftToStakers(was), leftToStakers(types.PayOf(c.Terms)); {
	case after < before:
		return fmt.Sprintf("Every staker's yield falls by up to %s.", overview.Percent(1-after/before))
	case after > before:
		return fmt.Sprintf("The stakers' share of the inflation rises from %s to %s.", overview.Percent(before), overview.Percent(after))
	}
	return ""
}

func leftToStakers(pay types.Fraction) float64 {
	if pay.Numerator == 0 {
		return 1
	}
	return 1 - float64(pay.Numerator)/float64(pay.Denominator)
}
