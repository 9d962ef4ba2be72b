package overview

import (
	"fmt"
	"math/big"

	"cosmossdk.io/math"

	"example.org/changeover/x/changeover/types"
)

// Governance is who can pass a proposal, on a chain that has x/gov and x/staking. Amounts are in the staking coin.
type Governance struct {
	Denom  string   `json:"denom"`
	Supply math.Int `json:"supply"`
	Bonded math.Int `json:"bonded"`
	// NotBonded is stake that has no vote: it is unbonding, or its validator is jailed or inactive.
	NotBonded    math.Int `json:"not_bonded"`
	SignersVotes math.Int `json:"signers_votes"`
	// SignersMayVote says whether the application lets a plan give them any.
	SignersMayVote bool    `json:"signers_may_vote"`
	Quorum         float64 `json:"quorum"`
	// LastProposal is the newest that was decided, or zero, and LastCast the votes that it drew.
	LastProposal uint64   `json:"last_proposal,omitempty"`
	LastCast     math.Int `json:"last_cast"`
	// Warnings are [Governance.Risks], for those who read JSON.
	Warnings []string `json:"warnings"`
}

// These are early, since a remedy needs a vote, which must be held while one can still pass.
const (
	// LittleBonded is the share of the supply below which a veto is cheap: it costs under a twentieth of the coins.
	LittleBonded = 0.1
	muchLeaving  = 0.2
	thinTurnout  = 1.25 // times the quorum
)

// Ratio is a part of a whole, or zero if there is none.
func Ratio(part, whole math.Int) float64 {
	if !whole.IsPositive() {
		return 0
	}
	ratio, _ := new(big.Rat).SetFrac(part.BigInt(), whole.BigInt()).Float64()
	return ratio
}

// Votes are those that the plan gives the signers. A nil plan gives none.
func (p *Plan) Votes() math.Int {
	if p == nil {
		return math.ZeroInt()
	}
	return types.Plan{SignersVotes: p.SignersVotes}.Votes()
}

// Votes is all that could be cast.
func (g *Governance) Votes() math.Int { return g.Bonded.Add(g.SignersVotes) }

// SignersShare is their part of the votes.
func (g *Governance) SignersShare() float64 { return Ratio(g.SignersVotes, g.Votes()) }

func (g *Governance) signersMakeQuorum() bool {
	return g.SignersVotes.IsPositive() && g.SignersShare() >= g.Quorum
}

// ofSupply does not round a little down to nothing.
func (g *Governance) ofSupply(amount math.Int) string {
	if share := Ratio(amount, g.Supply); share >= 0.001 || amount.IsZero() {
		return Percent(share)
	}
	return "under 0.1%"
}

// Words says who governs.
func (g *Governance) Words() string {
	bonded := g.ofSupply(g.Bonded) + " of the supply is bonded"
	if g.SignersVotes.IsZero() {
		return "only stakers vote; " + bonded
	}
	return fmt.Sprintf("the signers have %s of the votes, and stakers the rest; %s", Percent(g.SignersShare()), bonded)
}

// Risks says why proposals may stop passing, or pass too cheaply. Signers whose votes make a quorum are taken to cast them.
func (g *Governance) Risks() (risks []string) {
	add := func(format string, args ...any) { risks = append(risks, fmt.Sprintf(format, args...)) }
	if g.Votes().IsZero() {
		return []string{"No stake is bonded, so no proposal can pass, and whoever bonds first governs alone."}
	}
	if Ratio(g.Votes(), g.Supply) < LittleBonded {
		add("Governance is cheap to take over, since all the votes come to %s of the supply.", g.ofSupply(g.Votes()))
	}
	if g.signersMakeQuorum() {
		return risks
	}
	if leaving := Ratio(g.NotBonded, g.Bonded.Add(g.NotBonded)); leaving >= muchLeaving {
		add("%s of the stake has no vote, since it is unbonding or its validator has left.", Percent(leaving))
	}
	if turnout := Ratio(g.LastCast, g.Votes()); g.LastProposal != 0 && turnout < min(1, thinTurnout*g.Quorum) {
		add("Proposal %d drew %s of today's votes, and the quorum is %s.", g.LastProposal, Percent(turnout), Percent(g.Quorum))
	}
	return risks
}

// Remedy is what to do about those risks, while a source is in power.
func (g *Governance) Remedy(source string) string {
	const stakers = "Ask holders to delegate to a bonded validator, and to vote."
	if hasPayees := source == List || source == Follow; !hasPayees || !g.SignersMayVote || g.signersMakeQuorum() {
		return stakers
	}
	return stakers + " Or give the signers votes: `changeover propose plan --signers-vote 40%`."
}
