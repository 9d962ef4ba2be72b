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
	return types.Cuts{Pay: p.Pay()}.LeftToStakers(types.Earners{Signers: all}).MustFloat64()
}

var all = types.Fraction{Numerator: 1, Denominator: 1}

// leftInOverlap is that share while the validators of the plan before are paid for an overlap. What staked ones get is the stakers' own.
func (p *Plan) leftInOverlap(before *Plan) float64 {
	if p == nil || p.Overlap == 0 || before == nil || before.Source == "" || before.Source == Staking {
		return p.LeftToStakers()
	}
	return types.Cuts{Overlap: p.OverlapPay, Pay: p.Pay()}.LeftToStakers(types.Earners{Seats: all, Signers: all}).MustFloat64()
}

// YieldChange tells the stakers what a plan does to their rewards, or is empty if it does nothing.
func YieldChange(inPower, next *Plan) string {
	var sentences []string
	before, during, after := inPower.LeftToStakers(), next.leftInOverlap(inPower), next.LeftToStakers()
	switch {
	case during < after:
		sentences = append(sentences, fmt.Sprintf("The stakers' share of the inflation is %s now, at least %s during the overlap, and %s after it.",
			Percent(before), Percent(during), Percent(after)))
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
