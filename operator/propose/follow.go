package propose

import (
	"context"
	"fmt"

	"example.org/changeover/handoff"
	"example.org/changeover/operator/dashboard/gather"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

// FollowTerms names the provider in the terms that were chosen, and says for the voters who gets the chain.
func FollowTerms(ctx context.Context, network gather.Network, chosen followtypes.Terms) (_ *followtypes.Terms, to string, err error) {
	if network.Provider == nil {
		return nil, "", gather.ErrNoProvider
	}
	terms := chosen.WithDefaults()
	if terms.ChainId = network.Provider.ID(); terms.ClientId == "" {
		if terms.ClientId, err = network.ClientOfProvider(ctx); err != nil {
			return nil, "", err
		}
	}
	who := "any may"
	if len(terms.Allow) > 0 {
		who = fmt.Sprintf("only the %d that the plan names may", len(terms.Allow))
	} else if len(terms.Deny) > 0 {
		who = fmt.Sprintf("all but the %d that the plan names may", len(terms.Deny))
	}
	return &terms, fmt.Sprintf("the validators of %s who opt in (%s), once %d of them are running, with %s of its power. They %s. "+
		"Their seats follow their stake there with no further vote, as %s proves it, up to %s each",
		terms.ChainId, who, terms.MinValidators, handoff.Fraction(terms.MinOptedIn), paid(terms.Pay), terms.ClientId, handoff.Fraction(terms.PowerCap)), nil
}

// FollowCaveat is what no voter on such a plan may miss.
func FollowCaveat(terms *followtypes.Terms) string {
	return fmt.Sprintf("None of the stake on %s is at risk: a validator that misbehaves here loses only its pay and its seat.", terms.ChainId)
}
