package types

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
	"example.org/changeover/x/changeover/follow/terms"
	changeover "example.org/changeover/x/changeover/types"
)

// Terms name another chain, whose validators may opt in to sign this one.
type Terms = terms.Terms

// TermsOf reads a plan's terms, if it follows a chain. It needs no codec, so it suits a plan from a query.
func TermsOf(plan changeover.Plan) (Terms, bool) {
	var named Terms
	if plan.Source.GetTypeUrl() != sdk.MsgTypeURL(&named) || named.Unmarshal(plan.Source.Value) != nil {
		return Terms{}, false
	}
	return named, true
}

// RulesOf gives those by which the seats follow.
func RulesOf(t Terms) following.Rules {
	t = t.WithDefaults()
	return following.Rules{
		Cap: handoff.Fraction(t.PowerCap), DailyTurnover: handoff.Fraction(t.DailyTurnover),
		MinValidators: int(t.MinValidators), Delay: t.Delay, Step: t.Step,
	}
}
