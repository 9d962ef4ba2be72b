package overview

import (
	"fmt"
	"strings"

	"example.org/changeover/x/changeover/types"
)

// Pay is the signers' share of the fees and inflation. A nil plan pays nothing.
func (p *Plan) Pay() types.Fraction {
	switch {
	case p == nil:
		return types.Fraction{}
	case p.Follow != nil:
		return p.Follow.Pay
	}
	return p.List.GetPay()
}

// LeftToStakers is the least share that the pay leaves: that of a signer which misses a block, or names no payee, goes to the stakers too.
func (p *Plan) LeftToStakers() float64 {
	return 1 - float64(p.Pay().Numerator)/float64(max(1, p.Pay().Denominator))
}

// YieldChange tells the stakers what a plan does to their rewards, or is empty if it does nothing.
func YieldChange(inPower, next *Plan) string {
	var sentences []string
	switch before, after := inPower.LeftToStakers(), next.LeftToStakers(); {
	case after < before:
		sentences = append(sentences, fmt.Sprintf("Every staker's yield falls by up to %s.", Percent(1-after/before)))
	case after > before:
		sentences = append(sentences, fmt.Sprintf("The stakers' share of the inflation rises from %s to %s.", Percent(before), Percent(after)))
	}
	if terms := next.Provider; terms != nil && terms.FeeShare > 0 {
		sentences = append(sentences, fmt.Sprintf("Stakers keep the inflation, and %s of the fees go to the provider.", Percent(terms.FeeShare)))
	}
	return strings.Join(sentences, " ")
}
