package changeover_test

import (
	"fmt"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// votesOf is a plan for a list whose signers have the votes of so much power. The old set has 100.
func votesOf(t testing.TB, list *types.ListTerms, power int64) *types.MsgPlan {
	msg := plan(t, list, types.Rules{})
	msg.Plan.SignersVotes = stake(power).Amount.String()
	return msg
}

func governedBySigners(t testing.TB, list *types.ListTerms, set powers, power int64) *chain {
	c := newChain(t, oldSet)
	c.do(votesOf(t, list, power))
	c.complete(set)
	return c
}

type ballots map[string]govv1.VoteOption

func allYes(voters powers) ballots {
	cast := ballots{}
	for name := range voters {
		cast[name] = govv1.OptionYes
	}
	return cast
}

func (c *chain) openVote(msg sdk.Msg, cast ballots) uint64 {
	c.Helper()
	id := must(c.app.GovKeeper.ProposalID.Peek(c.state()))
	c.send(must(govv1.NewMsgSubmitProposal([]sdk.Msg{msg}, sdk.NewCoins(stake(10)), account("user").String(), "", "title", "summary", false)))
	for name, option := range cast {
		c.do(govv1.NewMsgVote(account(name), id, option, ""))
	}
	c.block()
	return id
}

func (c *chain) liveTally(id uint64) *govv1.TallyResult {
	var live govv1.QueryTallyResultResponse
	c.query("/cosmos.gov.v1.Query/TallyResult", &govv1.QueryTallyResultRequest{ProposalId: id}, &live)
	return live.Tally
}

// put has a message voted on. The tally that wallets show beforehand must be the final one.
func (c *chain) put(msg sdk.Msg, cast ballots) govv1.Proposal {
	c.Helper()
	id := c.openVote(msg, cast)
	live := c.liveTally(id)
	c.now = c.now.Add(govv1.DefaultPeriod)
	c.block()
	proposal := must(c.app.GovKeeper.Proposals.Get(c.state(), id))
	require.Equal(c, live, proposal.FinalTallyResult)
	return proposal
}

func (c *chain) unbondOperators(operators powers) {
	for name, power := range operators {
		c.do(stakingtypes.NewMsgUndelegate(account(name).String(), operator(name).String(), stake(power)))
	}
	c.blocks(2)
}

func TestByDefaultOnlyBondedStakeVotes(t *testing.T) {
	c := onAList(t, listedSet)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old1").String(), stake(500)))
	c.unbondOperators(oldSet)
	amendment := plan(t, listOf(newSet), types.Rules{})

	everyone := allYes(listedSet)
	everyone["user"] = govv1.OptionYes
	rejected := c.put(amendment, everyone)
	require.Equal(t, govv1.StatusRejected, rejected.Status)
	require.Equal(t, "0", rejected.FinalTallyResult.YesCount, "the delegator's validator is jailed, and the signers have no stake")

	// The delegator's way back needs no node.
	c.do(createValidator(t, "user", 1))
	c.do(stakingtypes.NewMsgBeginRedelegate(account("user").String(), operator("old1").String(), operator("user").String(), stake(500)))
	passed := c.put(amendment, everyone)
	require.Equal(t, govv1.StatusPassed, passed.Status)
	require.Equal(t, stake(501).Amount.String(), passed.FinalTallyResult.YesCount)
	c.complete(newSet)
}

func TestSignersWithVotesGovernOnceTheStakeHasLeft(t *testing.T) {
	c := governedBySigners(t, listOf(listedSet), listedSet, 100)
	require.Equal(t, stake(100).Amount.String(), c.status().SignersVotes)
	c.unbondOperators(oldSet)
	c.now = c.now.Add(unbonding)
	c.blocks(2)
	c = c.reborn(c.height + 1)

	c.do(createValidator(t, "user", 1))
	takeover := c.put(plan(t, listOf(powers{"user": 1}), types.Rules{}), allYes(powers{"user": 1}))
	require.Equal(t, govv1.StatusRejected, takeover.Status, "the only staker has a hundredth of the votes")

	require.Equal(t, govv1.StatusPassed, c.put(votesOf(t, listOf(newSet), 100), allYes(listedSet)).Status)
	c.complete(newSet)
	require.Equal(t, "0", c.put(plan(t, listOf(listedSet), types.Rules{}), allYes(listedSet)).FinalTallyResult.YesCount, "they sign no more")
	require.Equal(t, govv1.StatusPassed, c.put(plan(t, listOf(listedSet), types.Rules{}), allYes(newSet)).Status)
	c.complete(listedSet)
	require.Empty(t, c.status().SignersVotes, "that plan gave them none")
}

func TestSignersMakeTheQuorumOfSilentStakeAndStakersCanOutvoteThem(t *testing.T) {
	c := governedBySigners(t, listOf(listedSet), listedSet, 68)
	amendment := plan(t, listOf(newSet), types.Rules{})
	contested := allYes(listedSet)
	for name := range oldSet {
		contested[name] = govv1.OptionNo
	}
	lost := c.put(amendment, contested)
	require.Equal(t, govv1.StatusRejected, lost.Status)
	require.Equal(t, []string{"68000000", "100000000"}, []string{lost.FinalTallyResult.YesCount, lost.FinalTallyResult.NoCount})
	require.Equal(t, govv1.StatusRejected, c.put(amendment, allYes(powers{"listed1": 1})).Status, "there is no quorum")
	require.Equal(t, govv1.StatusPassed, c.put(amendment, allYes(listedSet)).Status)
}

func TestAPendingPlanGivesNoVotes(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(votesOf(t, listOf(listedSet), 1000))
	require.Equal(t, "0", c.put(&types.MsgCancel{Authority: governance}, allYes(listedSet)).FinalTallyResult.YesCount)
}

func TestNobodyCastsAnothersVotesByDelegatingToItsPayee(t *testing.T) {
	list := listOf(listedSet)
	list.Validators[0].Payee, list.Validators[1].Payee = account("old1").String(), account("old1").String()
	list.Validators[2].Payee, list.Validators[3].Payee = account("old2").String(), ""
	c := governedBySigners(t, list, listedSet, 400)
	require.Equal(t, stake(300).Amount.String(), c.status().SignersVotes)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old1").String(), stake(7)))
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old2").String(), stake(5000)))
	c.unbondOperators(powers{"old2": oldSet["old2"]})

	tally := c.put(&types.MsgCancel{Authority: governance}, ballots{"old1": govv1.OptionYes, "old2": govv1.OptionAbstain, "user": govv1.OptionNo}).FinalTallyResult
	require.Equal(t, stake(200+oldSet["old1"]).Amount.String(), tally.YesCount, "two signers', and its own stake's")
	require.Equal(t, stake(100).Amount.String(), tally.AbstainCount, "a signer's, and nothing of its jailed validator's")
	require.Equal(t, stake(7).Amount.String(), tally.NoCount)
}

func TestTheMostVotesCanBeTallied(t *testing.T) {
	c, msg := newChain(t, oldSet), plan(t, listOf(powers{"listed1": 1}), types.Rules{})
	msg.Plan.SignersVotes = strings.Repeat("9", 30)
	c.do(msg)
	c.complete(powers{"listed1": 1})
	require.Equal(t, msg.Plan.SignersVotes, c.put(msg, allYes(powers{"listed1": 1})).FinalTallyResult.YesCount)
}

func TestVotesThatCouldNotBeCountedAreRefused(t *testing.T) {
	c := newChain(t, oldSet)
	for _, votes := range []string{"0", "-1", "1.5", "010", "0x10", "1_000", "10ulark", " 1", "1\n", strings.Repeat("9", 31)} {
		msg := plan(t, listOf(listedSet), types.Rules{})
		msg.Plan.SignersVotes = votes
		require.ErrorContains(t, c.try(msg), "positive whole number", votes)
	}
	msg := plan(t, &types.StakingTerms{}, types.Rules{})
	msg.Plan.SignersVotes = "1"
	require.ErrorContains(t, c.try(msg), "no payees")
}

func TestTheHistoryHasPages(t *testing.T) {
	c := onAList(t, listedSet)
	for range 4 {
		c.do(plan(t, listOf(newSet), types.Rules{}))
		c.do(&types.MsgCancel{Authority: governance})
	}
	c.block()
	ask := func(page *query.PageRequest) (ids []uint64, next []byte) {
		var answer types.QueryHistoryResponse
		c.query("/changeover.v1.Query/History", &types.QueryHistoryRequest{Pagination: page}, &answer)
		require.EqualValues(t, 1, answer.Basis.PlanId, "each page has the basis")
		for _, changeover := range answer.Changeovers {
			ids = append(ids, changeover.Id)
		}
		return ids, answer.Pagination.GetNextKey()
	}
	for _, whole := range []*query.PageRequest{nil, {}} {
		ids, _ := ask(whole)
		require.Equal(t, []uint64{1, 2, 3, 4, 5}, ids)
	}
	first, next := ask(&query.PageRequest{Limit: 3})
	rest, end := ask(&query.PageRequest{Limit: 3, Key: next})
	newest, _ := ask(&query.PageRequest{Limit: 2, Reverse: true})
	require.Equal(t, [][]uint64{{1, 2, 3}, {4, 5}, {5, 4}}, [][]uint64{first, rest, newest})
	require.Empty(t, end)
}

func BenchmarkSignersVotes(b *testing.B) {
	for _, count := range []int{200, 2000} {
		set := powers{}
		for i := range count {
			set[fmt.Sprint("listed", i)] = 1
		}
		c := governedBySigners(b, listOf(set), set, 100)
		clear(c.beating)
		id := c.openVote(&types.MsgCancel{Authority: governance}, allYes(set))
		for name, ask := range map[string]func(){
			"tally":  func() { c.liveTally(id) },
			"status": func() { c.status() },
			"page": func() {
				c.query("/changeover.v1.Query/History", &types.QueryHistoryRequest{Pagination: &query.PageRequest{Limit: 1}}, &types.QueryHistoryResponse{})
			},
		} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				for b.Loop() {
					ask()
				}
			})
		}
	}
}

func TestOneCoinDoesNotGovernOnceTheOldValidatorsHaveUnbonded(t *testing.T) {
	if knownbug.Open(t, "U29", "one coin has outvoted every signer") {
		return
	}
	c := onAList(t, listedSet)
	c.unbondOperators(oldSet)
	c.do(createValidator(t, "user", 1))
	cast := ballots{"user": govv1.OptionYes}
	for name := range listedSet {
		cast[name] = govv1.OptionNo
	}
	takeover := c.put(plan(t, listOf(powers{"user": 1}), types.Rules{}), cast)
	require.NotEqual(t, govv1.StatusPassed, takeover.Status, "one coin has outvoted every signer")
}
