package propose

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// changesInSummary fit in it beside the names.
const changesInSummary = 15

// ToList chooses a roster's validators. If a list is in power, it keeps that one's pay unless another is given, and says what changes.
func (c *Choices) ToList(ctx context.Context, network gather.Network, published roster.Roster, pay types.Fraction) error {
	lists, err := doctor.ReadLists(ctx, network.Chain)
	if err != nil {
		return fmt.Errorf("cannot read whether a list is in power (%s): try again, or name another node", gather.Brief(err))
	}
	terms, to := ListTerms(published, cmp.Or(pay, lists.InPower.GetPay()))
	c.Terms, c.To = terms, to
	changes := lists.Changes(terms)
	if more := len(changes) - changesInSummary; more > 0 {
		changes = append(changes[:changesInSummary], fmt.Sprintf("and %d more, which `changeover propose check` shows", more))
	}
	if len(changes) > 0 {
		c.Title = cmp.Or(c.Title, "Amend the list of validators of "+network.Chain.ID())
		c.Caveat = "What changes: " + strings.Join(changes, "; ") + "."
	}
	return nil
}
