package doctor

import (
	"cosmossdk.io/math"

	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// amending has a list in power whose signers have 40% of the votes, and a draft that keeps those and the pay.
func amending(change func(*Facts)) func(*Facts) {
	return toList(func(f *Facts, _ []types.ListedValidator) {
		f.Electorate = &overview.Governance{Denom: "ulark", Bonded: math.NewInt(300), SignersMayVote: true, Quorum: 0.334}
		f.Subject.SignersVotes, f.Own.Minted = "200", math.NewInt(20)
		f.Incumbent = &overview.Plan{SignersVotes: "200", List: &types.ListTerms{Pay: f.Subject.List.Pay}}
		change(f)
	})
}

var governanceCases = []ruleCase{
	{"governance", Sound, "", amending(func(*Facts) {})},
	{"governance", Problem, "cannot count", amending(func(f *Facts) { f.Electorate.SignersMayVote = false })},
	{"governance", Warning, "votes of 200ulark: 40% of all today", amending(func(f *Facts) { f.Incumbent.SignersVotes = "" })},
	{"governance", Warning, "votes of 900ulark: 75% of all today", amending(func(f *Facts) { f.Subject.SignersVotes = "900" })},
	{"governance", Warning, "The signers lose their votes", amending(func(f *Facts) { f.Subject.SignersVotes = "" })},
	{"governance", Warning, "may miss the quorum of 33.4%", amending(func(f *Facts) { f.Subject.SignersVotes, f.Incumbent.SignersVotes = "", "" })},
	{"stake", Sound, "", amending(func(f *Facts) { f.Own.Stakers = overview.Set{} })},
	{"yield", Sound, "", amending(func(f *Facts) { f.Incumbent.List.Pay.Numerator = 5 })},
	{"yield", Warning, "falls by up to 10%. At today's inflation, and before commission, it goes from 20% to 18% a year.",
		amending(func(f *Facts) { f.Incumbent.List = nil })},
}
