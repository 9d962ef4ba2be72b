package propose

import (
	"context"
	"errors"
	"fmt"

	"cosmossdk.io/math"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// chooseVotes sets the plan's signers_votes, and says for the summary who will govern. Unless a share is chosen,
// signers that have payees keep the votes that the plan in power gives: to drop them would undo the vote that gave them.
func (c *Choices) chooseVotes(ctx context.Context, network gather.Network, plan *types.Plan) (string, error) {
	inPower := c.inPower().SignersVotes
	if c.SignersVote.Denominator == 0 && types.HasPayees(c.Terms) {
		plan.SignersVotes = inPower
	}
	switch {
	case c.SignersVote.Numerator > 0:
	case plan.SignersVotes != "":
		return "The signers keep their votes in governance.", nil
	case inPower != "":
		return "This changes who governs: the signers lose their votes.", nil
	default:
		return "", nil
	}
	g, err := gather.ReadGovernance(ctx, network.Chain)
	switch {
	case err != nil:
		return "", fmt.Errorf("cannot read the stake (%s): try again, or name another node", gather.Brief(err))
	case g == nil:
		return "", errors.New("--signers-vote: the chain lacks x/gov or x/staking: leave it out")
	case g.Bonded.IsZero():
		return "", errors.New("--signers-vote: no stake is bonded, so the signers have all of the votes or none: leave it out, or bond some first")
	}
	// Rounded up, so that they have no less than was asked for.
	rest := math.NewInt(c.SignersVote.Denominator - c.SignersVote.Numerator)
	votes := g.Bonded.MulRaw(c.SignersVote.Numerator).Add(rest).SubRaw(1).Quo(rest)
	plan.SignersVotes = votes.String()
	return fmt.Sprintf("This changes who governs: the signers' payees get the votes of %s%s of stake, which is %s of all votes today, and more as stake leaves.",
		votes, g.Denom, overview.Percent(overview.Ratio(votes, votes.Add(g.Bonded)))), nil
}
