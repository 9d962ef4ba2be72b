package doctor

import (
	"fmt"
	"strings"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

var chainRules = []rule{
	{"read", "Everything could be read", func(f *Facts) bool { return len(f.Unread) > 0 }, unread},
	{"blocks", "The chain is making blocks", always, blocks},
	{"margin", "No silence has brought the set near a stall", func(f *Facts) bool { return f.Stalled() == 0 }, margin},
	{"shed", "No more voting power is removed from the active set than the plan allows", func(f *Facts) bool { return f.ShedPower > 0 }, shed},
	{"evidence", "Evidence lasts as long as the old stake answers for it", func(f *Facts) bool { return f.Phase != handoff.Settled || f.Draft != nil }, evidence},
	{"room", "Blocks have room for the new set", (*Facts).knowsRoom, room},
	{"history", "The old blocks outlast the old set", (*Facts).knowsHolders, history},
	{"submission", "Governance will take the file", func(f *Facts) bool { return f.submitting() && !f.NoGov }, submission},
	{"proposal", "Governance can carry the proposal out", func(f *Facts) bool { return f.Draft != nil }, proposal},
	{"stale", "The proposal undoes no other vote", func(f *Facts) bool { return f.Draft != nil && f.Draft.Msg != nil }, stale},
	{"bonus", "The community pool can pay the handoff bonus", func(f *Facts) bool { return f.ahead() && f.Subject.Bonus != "" }, bonus},
	{"gate", "The new set is ready", func(f *Facts) bool { return f.Gate != nil && f.Draft == nil }, gate},
	{"source", "The source in power keeps the set current", func(f *Facts) bool { return f.Incumbent != nil || len(f.Handoffs) > 0 || f.Alarm != "" }, source},
	{"held", "No update of the set is held back", func(f *Facts) bool { return f.Phase.Swapped() && f.Alarm == "" || f.Held != nil }, held},
}

// ahead reports whether the subject's swap is still to come.
func (f *Facts) ahead() bool { return f.Draft != nil || f.Phase.Pending() }

func unread(f *Facts, found *findings) {
	found.add(Warning, "This could not be read: %s.", overview.Some(f.Unread, 3)).
		mend("Try again, or name other endpoints.")
}

func (f *Facts) submitting() bool { return f.Draft != nil && f.Draft.Submission != nil }

func blocks(f *Facts, found *findings) {
	if stalled := f.Stalled(); stalled > 0 {
		found.add(Problem, "Its last block, %s, is %s old.", overview.Count(f.Height), overview.Span(stalled)).
			mend("If other nodes say the same, bring back more than two-thirds of the signing set. The chain then resumes by itself: reset nothing.")
	}
}

func margin(f *Facts, found *findings) {
	if set := f.Signing(); set.Thin() {
		var paid, needed string
		if signing := set.Those(overview.Signing); len(signing) > 0 && set.Expendable() == 0 {
			needed = " The chain stalls without " + named(set, signing[:1]) + "."
		}
		if f.Phase.Pending() && f.InPower == overview.Staking {
			paid = " Old validators are paid until the new set has made a block."
		}
		found.add(Warning, "Only %s more of the power can go before the chain stalls. Silent: %s.%s", overview.Percent(set.Share(max(0, set.Spare()))), named(set, set.Those(overview.Silent)), needed).
			mend("Ask them to come back.%s", paid)
	}
}

func shed(f *Facts, found *findings) {
	if set := f.Signing(); f.ShedPower > f.ShedAllowance {
		found.add(Warning, "Validators that are removed from the active set hold %s of voting power, which is more than the plan's %s and secures nothing. No more are removed unless the chain would otherwise stall. Removed: %s.",
			overview.Count(f.ShedPower), overview.Count(f.ShedAllowance), named(set, set.Those(overview.Shed))).
			mend("Ask them to start their nodes, or their delegators to move to validators who sign.")
	}
}

func evidence(f *Facts, found *findings) {
	evidenceWindow(f, found)
	if f.Draft != nil {
		evidenceRoom(f, found)
	}
}

func evidenceRoom(f *Facts, found *findings) {
	params, set := f.Consensus.Evidence, f.Signing()
	if f.Phase == handoff.Armed || f.Phase == handoff.Committed { // the module has set the limit to zero, until L
		params = nil
	}
	for _, msg := range f.Draft.Params {
		params = msg.Evidence
	}
	if needed := types.EvidenceRoom(len(set.Validators) - len(set.Those(overview.Shed))); params != nil && params.MaxBytes < needed {
		found.add(Problem, "A block takes %d bytes of evidence, and that of a forged header can have %d. No plan is accepted like that.", params.MaxBytes, needed).
			mend("First raise the consensus parameter evidence.max_bytes, in a proposal of its own.")
	}
}

func evidenceWindow(f *Facts, found *findings) {
	if f.EvidenceWindow >= f.Unbonding {
		return
	}
	// With no plan in view nothing is wrong yet, since the proposal can raise it.
	found.add(problemIf(f.Draft != nil || f.Subject != nil && f.Phase != handoff.Cancelled), "Evidence expires after %s, but unbonding takes %s, so old keys could forge headers unpunished. No plan is accepted like that.",
		overview.Span(f.EvidenceWindow), overview.Span(f.Unbonding)).
		mend("Raise the consensus parameter evidence.max_age_duration to %s. `changeover propose plan` has the plan do so.", f.Unbonding)
}

func proposal(f *Facts, found *findings) {
	if f.Draft.Authority != f.Governance {
		found.add(Problem, "Its authority is %q, which is not this chain's governance.", f.Draft.Authority).
			mend("Set it to %s.", f.Governance)
	}
	if f.Draft.Foreign != "" {
		found.add(Warning, "Its terms are of the type %q, which is not the library's. This tool cannot tell who would validate.", f.Draft.Foreign).
			mend("Read them with the chain's own daemon.")
	}
	if f.NoGov {
		found.add(Warning, "The chain has no x/gov, so there will be no vote.").mend("Have %s send it, by `tx changeover enact FILE`.", f.Governance)
	}
	for _, params := range f.Draft.Params {
		if changes := consensusChanges(f.Consensus, params); len(changes) > 0 {
			found.add(Problem, "It also changes consensus parameters that a changeover has no need to: %s.", strings.Join(changes, "; ")).
				mend("Draft it again with `changeover propose plan`, and put any such change in a proposal of its own.")
		}
	}
	if others := f.Draft.Others; len(others) > 0 {
		// Whoever names a roster is told that a pass means those validators and no others.
		found.add(problemIf(f.Published != nil), "It has other messages, which were not checked and could even replace the plan: %s.", overview.Some(others, listed)).
			mend("Read them, or put them in a proposal of their own.")
	}
	switch {
	case f.Draft.Changes != nil && f.Draft.Cancels:
		found.add(Problem, "It cancels a plan, which changes to a list have no need to.").mend("Draft it again with `changeover propose plan`.")
	case f.Draft.Changes != nil: // the chain adds them to a plan that is under way
	case f.Phase.Pending() && !f.Draft.Cancels:
		found.add(Problem, "Plan %d is still pending.", f.Plan.ID).
			mend("Cancel it in the same proposal, with `changeover propose plan --replace`.")
	case !f.Phase.Pending() && f.Draft.Cancels:
		found.add(Problem, "It cancels a plan, but none is pending.").
			mend("Draft it again, without --replace.")
	case f.Phase.Pending() && f.Draft.CancelsID != 0 && f.Draft.CancelsID != f.Plan.ID:
		found.add(Problem, "It cancels plan %d, but plan %d is pending.", f.Draft.CancelsID, f.Plan.ID).
			mend("Draft it again.")
	case f.Phase == handoff.Committed:
		found.add(Problem, "A swap is under way.").
			mend("Wait until the new set has made a block.")
	}
}

// consensusChanges describes all that a message would change, but for a longer evidence window.
func consensusChanges(now cmtproto.ConsensusParams, msg *consensustypes.MsgUpdateParams) (changes []string) {
	compare := func(name string, was, set any) {
		if before, after := fmt.Sprint(was), fmt.Sprint(set); before != after {
			changes = append(changes, fmt.Sprintf("%s from %s to %s", name, before, overview.Plain(after)))
		}
	}
	compare("block.max_bytes", now.Block.GetMaxBytes(), msg.Block.GetMaxBytes())
	compare("block.max_gas", now.Block.GetMaxGas(), msg.Block.GetMaxGas())
	compare("evidence.max_age_num_blocks", now.Evidence.GetMaxAgeNumBlocks(), msg.Evidence.GetMaxAgeNumBlocks())
	compare("evidence.max_age_duration", now.Evidence.GetMaxAgeDuration(), min(now.Evidence.GetMaxAgeDuration(), msg.Evidence.GetMaxAgeDuration()))
	compare("evidence.max_bytes", now.Evidence.GetMaxBytes(), msg.Evidence.GetMaxBytes())
	compare("validator.pub_key_types", fmt.Sprintf("%q", now.Validator.GetPubKeyTypes()), fmt.Sprintf("%q", msg.Validator.GetPubKeyTypes()))
	if msg.Abci != nil { // which otherwise stays as it is
		compare("abci.vote_extensions_enable_height", now.Abci.GetVoteExtensionsEnableHeight(), msg.Abci.VoteExtensionsEnableHeight)
	}
	return changes
}

func bonus(f *Facts, found *findings) {
	if f.NoPool || strings.HasPrefix(f.InPower, "x/") {
		found.add(Problem, "The chain would refuse a plan with a bonus: it has no community pool, or knows no payees of those who sign.").mend("Leave --bonus out.")
	} else if coins, err := sdk.ParseCoinsNormalized(f.Subject.Bonus); err != nil || !f.CommunityPool.IsAllGTE(coins) {
		found.add(Warning, "The bonus is %s, but the pool holds [%s]. It pays only as far as it reaches.", f.Subject.Bonus, f.CommunityPool).
			mend("Fund the community pool before the handoff, or promise less.")
	}
}

func gate(f *Facts, found *findings) {
	switch {
	case f.Gate.Open:
	case f.Gate.Backlog:
		found.add(Warning, "%s", f.Headline()).
			mend("Nothing need be done. To spare users a longer wait at the switch, pause any bulk traffic of your own.")
	case f.Gate.Reason == string(handoff.UpgradeDue):
		found.add(Warning, "%s", f.Headline()).
			mend("Have the new validators take the upgrade too. The gate opens after it, once they are ready again.")
	case f.New.Total == 0:
		found.add(Warning, "There is no new set yet: %s.", f.Gate.Reason).
			mend("See to what the other checks find. If the set comes from another chain, a courier must be running.")
	default:
		found.add(Warning, "%s Not ready: %s.", f.Headline(), named(f.New, f.New.Those(overview.Missing))).
			mend("Ask the largest to start their nodes, and to run `changeover doctor --home`. Meanwhile the old set carries on, and users lose nothing.")
	}
}

// A plan may be the remedy for the next two, so they must not stand in the way of one.

func source(f *Facts, found *findings) {
	if f.Alarm != "" {
		remedy := kindNamed(f.InPower).remedy()
		if f.Held != nil && strings.Contains(f.Alarm, "max_hold") { // the source itself is sound
			remedy = "Start the absent validators' nodes, move their stake, or plan a changeover to another source."
		} else if strings.Contains(f.Alarm, "bond_denom") {
			remedy = ownKind{}.remedy()
		}
		found.add(problemIf(!f.ahead()), "The chain runs on its last set, whose stake may be leaving: %s.", f.Alarm).
			mend("%s", remedy)
	}
}

func held(f *Facts, found *findings) {
	if h := f.Held; h != nil {
		var absent string
		if missing := h.Set.Those(overview.Missing); len(missing) > 0 {
			absent = " Not ready: " + named(h.Set, missing) + "."
		}
		found.add(problemIf(!f.ahead()), "An update lacks a live quorum, so the chain runs on an outdated set.%s", absent).
			mend("Ask the validators in that update to start their nodes.")
	}
}
