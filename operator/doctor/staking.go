package doctor

import (
	"errors"
	"slices"
	"time"

	"cosmossdk.io/math"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// ownRules hold for a list and for staking alike.
var ownRules = []rule{
	{"stake", "Enough is bonded to guard the chain and its governance", func(f *Facts) bool { return f.toStaking() || f.hasOwn() && !f.Own.Unstaked }, stake},
	{"minted", "Validators have more than fees to live on", func(f *Facts) bool { return f.toStaking() || f.toList() && f.listIsPaid() }, minted},
	{"anchor", "New nodes have a block that they can trust", func(f *Facts) bool { return f.hasOwn() && f.ahead() && !f.hasNode() }, anchor},
}

var stakingRules = []rule{
	{"stake-spread", "No bonded validator can stall the chain alone", (*Facts).toStaking, stakeSpread},
	{"stakers", "The bonded validators are there to take over", func(f *Facts) bool { return f.toStaking() && f.Draft != nil }, stakers},
	{"staked-keys", "No bonded key has signed twice", (*Facts).toStaking, stakedKeys},
	{"claimed-keys", "The list's keys were bonded by their own operators", func(f *Facts) bool {
		return f.toStaking() && f.Phase.Swapped() && f.Plan.List != nil
	}, claimedKeys},
}

func (f *Facts) hasOwn() bool    { return f.Own != nil }
func (f *Facts) toStaking() bool { return f.hasOwn() && f.Subject.Source == overview.Staking }

func stake(f *Facts, found *findings) {
	if f.Own.Unstaked {
		found.add(Problem, "The chain has no staking module.").mend("Name a list, or first add staking in an upgrade.")
		return
	}
	if signersVote := f.Subject.Votes().IsPositive(); signersVote && f.Incumbent.Votes().IsPositive() {
		found.note("The signers have votes too, so governance does not rest on the stake alone.")
		return
	}
	if len(f.Own.Stakers.Validators) == 0 {
		found.add(Problem, "No validator is bonded, so staking has no set to offer, and no proposal can pass.").
			mend("Have holders create validators, and delegate to them.")
		return
	}
	bonded := f.Own.Bonded
	if share, _ := math.LegacyNewDecFromInt(bonded.Amount).QuoInt(math.MaxInt(f.Own.Supply, bonded.Amount)).Float64(); share < overview.LittleBonded {
		found.add(Warning, "Only %s of the supply is bonded. Whoever bonds half as much again, %s%s, has about a third of the stake: enough to veto any proposal, and to stall a set from staking.",
			overview.Percent(share), bonded.Amount.QuoRaw(2), bonded.Denom).
			mend("Ask holders to delegate. Stakers govern the chain whoever signs its blocks.")
	}
}

func minted(f *Facts, found *findings) {
	if !f.Own.Mints {
		found.add(Warning, "x/mint makes no coins. Unless another module does, validators are paid from fees alone.").
			mend("See that the fees cover their costs, or agree on other pay before the vote.")
	}
}

// defaultTrustPeriod is CometBFT's, which join keeps when it starts from a height and hash.
const defaultTrustPeriod = 7 * 24 * time.Hour

func anchor(f *Facts, found *findings) {
	switch err := f.Own.AnchorErr; {
	case errors.Is(err, gather.ErrDisagree):
		found.add(Problem, "A node that joins could be led onto a false chain, since %s.", err).
			mend("Find out which server is wrong, and tell validators not to use it.")
	case err != nil:
		found.add(Warning, "No block could be confirmed, since %s.", err).mend("Name servers that are up.")
	case f.Own.Anchor.Witnesses < 2:
		found.add(Warning, "No provider vouches for this chain, so a node joins from a height and hash. Only one server was named, and its word is not enough.").
			mend("Give --node for two that different people run, and publish both. `changeover trust` prints a block on which they agree.")
	}
	if f.Unbonding <= defaultTrustPeriod {
		found.add(Warning, "A new node trusts that block for %s by default, but stake unbonds in %s.", overview.Span(defaultTrustPeriod), overview.Span(f.Unbonding)).
			mend("Tell validators to set trust_period under [statesync] in config.toml to %s.", (f.Unbonding * 2 / 3).Truncate(time.Second))
	}
}

// spread warns of a validator without which there is no quorum.
func spread(set overview.Set, remedy string, found *findings) {
	switch {
	case len(set.Validators) == 0:
	case set.Validators[0].Power >= set.Quorum:
		found.add(Warning, "%s could sign any block alone, and so forge what linked chains believe.", named(set, set.Validators[:1])).mend("%s", remedy)
	case set.Total-set.Validators[0].Power < set.Quorum:
		found.add(Warning, "%s could stall the chain alone, by as little as a restart.", named(set, set.Validators[:1])).mend("%s", remedy)
	}
}

func stakeSpread(f *Facts, found *findings) {
	spread(f.Own.Stakers, "Ask delegators to spread their stake, until at least four validators are bonded and each has under a third.", found)
}

// Until a plan has passed nobody sends heartbeats, so only those who sign today are known to be there.
func stakers(f *Facts, found *findings) {
	if f.InPower == overview.Staking {
		found.add(Warning, "Staking supplies the validators already, so this plan replaces none. It is a drill of the gate.").
			mend("To change the validators at once, name a list. Otherwise, move stake.")
		return
	}
	set := f.Own.Stakers
	unheard := overview.NewSet(slices.DeleteFunc(slices.Clone(set.Validators), func(v overview.Validator) bool {
		now, _ := f.Signing().Find(v.Address)
		return now.State == overview.Signing
	}))
	if set.Total-unheard.Total < set.Quorum {
		found.add(Warning, "%s of the stake is with keys that do not sign today, and may be switched off or destroyed: %s. The gate needs more than two-thirds.",
			overview.Percent(set.Share(unheard.Total)), named(set, unheard.Validators)).
			mend("Ask each to run a node with its key, or to unbond. After the handoff and the plan's grace, absence is jailed and slashed as usual.")
	}
}

func stakedKeys(f *Facts, found *findings) {
	set := f.Own.Stakers
	if guilty := slices.DeleteFunc(slices.Clone(set.Validators), func(v overview.Validator) bool { return !f.Own.DoubleSigners[v.Address] }); len(guilty) > 0 {
		found.add(Warning, "These signed twice while on a list, which staking does not hold against them: %s.", named(set, guilty)).
			mend("Ask their delegators to move.")
	}
}

// Staking registers any key for whoever asks first. The payee is the only account that a listed key has signed for.
func claimedKeys(f *Facts, found *findings) {
	for _, v := range f.Plan.List.Validators {
		if operator, bonded := f.Own.Operators[f.addressOf(v.PubKey)]; bonded && operator != payeeOf(v) {
			found.add(Warning, "The key of %s was bonded by %s, which is not its payee. A stranger may have done that, to earn from its signatures.", f.nameOf(v), operator).
				mend("Ask it whether that account is its own. If not, it should bond a new key, and stop the old one's node after the handoff.")
		}
	}
}
