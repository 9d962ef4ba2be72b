package propose

import (
	"fmt"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// namedInSummary keeps a summary well within the 10,200 bytes that x/gov allows by default.
const namedInSummary = 50

// ListTerms spells a roster out for a plan, and says for the voters who gets the chain.
func ListTerms(published roster.Roster, pay types.Fraction) (_ *types.ListTerms, to string) {
	var names []string
	for _, m := range published {
		names = append(names, m.Name)
	}
	return &types.ListTerms{Validators: published.Validators(), Pay: pay},
		fmt.Sprintf("a list of %d validators (%s), who %s and have no stake to lose", len(names), overview.Some(names, namedInSummary), paid(pay))
}

func paid(pay types.Fraction) string {
	if pay.Numerator > 0 {
		return fmt.Sprintf("share %s of the fees and inflation", handoff.Fraction(pay))
	}
	return "are not paid by the chain"
}
