package overview

import (
	"fmt"
	"strings"
)

// LeftToStakers is the least share of the fees and inflation that the signers' pay leaves. A nil plan pays nothing.
// The pay of a signer that misses a block, or names no payee, goes to the stakers too.
func (p *Plan) LeftToStakers() float64 {
	if p == nil {
		return 1
	}
	pay := p.List.GetPay()
	if p.Follow != nil {
		pay = p.Follow.Pay
	}
	return 1 - asFloat(pay.Numerator, pay.Denominator)
}

func asFloat(numerator, denominator int64) float64 {
	return float64(numerator) / float64(max(1, denominator))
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
