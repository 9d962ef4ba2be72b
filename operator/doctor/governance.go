package doctor

import (
	"cmp"
	"fmt"

	"example.org/changeover/internal/overview"
)

// governanceRules tell the voters what a draft does to their votes and their rewards, whatever its summary says.
var governanceRules = []rule{
	{"governance", "Governance outlasts the old validators", (*Facts).mayChangeGovernance, governance},
	{"yield", "Stakers keep their yield", (*Facts).mayChangeGovernance, yield},
}

// Changes to single members keep the votes and the pay as they are.
func (f *Facts) mayChangeGovernance() bool {
	return f.Draft != nil && f.Electorate != nil && f.changes() == nil
}

func governance(f *Facts, found *findings) {
	g, votes := f.Electorate, f.Subject.Votes()
	share := overview.Percent(overview.Ratio(votes, votes.Add(g.Bonded)))
	switch {
	case votes.IsPositive() && !g.SignersMayVote:
		found.add(Problem, "The chain would refuse it, since its x/gov cannot count the signers' votes.").
			mend("Leave --signers-vote out, or first give x/gov a wiring.Electorate in an upgrade.")
	case votes.IsPositive() && !votes.Equal(f.Incumbent.Votes()):
		found.add(Warning, "It changes who governs. The signers get the votes of %s%s: %s of all today, and more as stake leaves.", votes, g.Denom, share).
			mend("See that the voters mean that. A third of the votes cast can veto any proposal, even one that takes those votes back.")
	case votes.IsPositive():
		found.note("The signers keep their votes, which are %s of all.", share)
	case f.Incumbent.Votes().IsPositive():
		found.add(Warning, "It changes who governs. The signers lose their votes, and only stakers have any.").
			mend("See that enough stake is bonded, and votes.")
	case f.Subject.Source != overview.Staking:
		found.add(Warning, "Only stakers will vote, and staking's validators will have no blocks to sign. If they stop voting, proposals may miss the quorum of %s. If they unbond, their delegators lose their votes.",
			overview.Percent(g.Quorum)).mend("%s", cmp.Or(votesRemedy(f), "Ask delegators to vote by themselves, and to move when their validator leaves."))
	}
}

func votesRemedy(f *Facts) string {
	switch hasPayees := f.Subject.Source == overview.List || f.Subject.Source == overview.Follow; {
	case !hasPayees:
		return ""
	case f.Electorate.SignersMayVote:
		return "To give the signers votes too, draft it with --signers-vote 40%: see docs/guides/delegators.md."
	default:
		return "Ask delegators to vote by themselves, or add wiring.Electorate in an upgrade, so that a plan can give the signers votes."
	}
}

func yield(f *Facts, found *findings) {
	change, before, after := overview.YieldChange(f.Incumbent, f.Subject), f.Incumbent.LeftToStakers(), f.Subject.LeftToStakers()
	if before != after && f.Own != nil && f.Own.Mints {
		full := overview.Ratio(f.Own.Minted, f.Own.Bonded.Amount) * (1 - f.Own.CommunityTax)
		change += fmt.Sprintf(" At today's inflation, and before commission, it goes from %s to %s a year.", overview.Percent(full*before), overview.Percent(full*after))
	}
	switch {
	case after < before:
		found.add(Warning, "%s", change).mend("Tell the delegators, since their wallets will not: see docs/guides/delegators.md.")
	case change != "":
		found.note("%s", change)
	}
}
