package propose

import (
	"context"
	"fmt"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

// ToFollow names the provider in the terms that were chosen, and says for the voters who gets the chain.
func (c *Choices) ToFollow(ctx context.Context, network gather.Network, chosen followtypes.Terms) (err error) {
	if network.Provider == nil {
		return gather.ErrNoProvider
	}
	terms := chosen.WithDefaults()
	if terms.ChainId = network.Provider.ID(); terms.ClientId == "" {
		if terms.ClientId, err = network.ClientOfProvider(ctx); err != nil {
			return err
		}
	}
	who := "any may"
	if len(terms.Allow) > 0 {
		who = fmt.Sprintf("only the %d that the plan names may", len(terms.Allow))
	} else if len(terms.Deny) > 0 {
		who = fmt.Sprintf("all but the %d that the plan names may", len(terms.Deny))
	}
	c.Terms = &terms
	c.To = fmt.Sprintf("the validators of %s who opt in (%s). They %s. Their voting powers follow their stake there with no further vote, as %s proves it, up to %s each",
		terms.ChainId, who, paid(terms.Pay), terms.ClientId, handoff.Fraction(terms.PowerCap))
	c.When = fmt.Sprintf("%d of them are running, with %s of its power, and either nearly all are or no more have come for %s",
		terms.MinValidators, handoff.Fraction(terms.MinOptedIn), overview.Span(c.Rules.Handoff().Patience))
	c.Caveat = fmt.Sprintf("None of the stake on %s is at risk: a validator that misbehaves here loses only its pay and its voting power.", terms.ChainId)
	return nil
}
