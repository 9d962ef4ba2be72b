package types

import (
	"regexp"

	"cosmossdk.io/math"
)

// votesPattern allows 30 digits. x/gov multiplies a validator's tokens by its shares, and would overflow on many more.
var votesPattern = regexp.MustCompile(`^[1-9]\d{0,29}$`)

// Votes are the plan's signers_votes, or zero.
func (p Plan) Votes() math.Int {
	if votes, isNumber := math.NewIntFromString(p.SignersVotes); isNumber {
		return votes
	}
	return math.ZeroInt()
}

// HasPayees reports whether the terms pay their validators by the payroll, which gives each an account on this chain.
func HasPayees(terms Terms) bool {
	_, pays := terms.(interface{ GetPay() Fraction })
	return pays
}

func (p Plan) validateVotes(terms Terms) error {
	switch {
	case p.SignersVotes == "":
	case !votesPattern.MatchString(p.SignersVotes):
		return ErrInvalidPlan.Wrapf("signers_votes is %q: write a positive whole number of at most 30 digits, or leave it out", p.SignersVotes)
	case !HasPayees(terms):
		return ErrInvalidPlan.Wrapf("the validators of %s have no payees to vote for them: leave signers_votes out", KindOf(terms))
	}
	return nil
}
