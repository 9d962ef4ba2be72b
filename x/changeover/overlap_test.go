package changeover_test

import (
	"fmt"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring/lookups"
)

const overlapTime = time.Hour

var withOverlap = types.Rules{Overlap: new(overlapTime)}

// overlapping has come as far as the first block with votes of the old seats.
func overlapping(t *testing.T, next powers) *chain {
	c := newChain(t, oldSet)
	c.do(plan(t, listOf(next), withOverlap))
	c.startBeating(next)
	c.until(types.PhaseSwitched)
	c.blocks(2)
	return c
}

// beside is a set of these powers, scaled, with old seats.
func (p powers) beside(scale int64, old ...powers) powers {
	all := powers{}
	for _, set := range old {
		for name := range set {
			all[name] = 1
		}
	}
	for name, power := range p {
		all[name] = power * scale
	}
	return all
}

const scaleOf100 = 10_000_000_000

func TestAnOverlapSeatsTheOldSetAfterTheFirstBlockAndUntilItsTimeIsUp(t *testing.T) {
	for name, next := range map[string]powers{"two sets": newSet, "a validator in both": {"old4": 60, "new1": 40}} {
		t.Run(name, func(t *testing.T) {
			c := overlapping(t, next)
			changeover := c.status().Changeover
			c.requireSet(changeover.HandoffHeight, oldSet)
			c.requireSet(changeover.HandoffHeight+1, next)
			c.requireSet(changeover.HandoffHeight+2, next.beside(scaleOf100, oldSet))
			require.Len(t, c.status().Active, len(next))
			require.Equal(t, changeover.SwitchTime.Add(overlapTime), *c.status().OverlapUntil)

			c.now = changeover.SwitchTime.Add(overlapTime - 2*time.Second)
			c.block()
			c.requireActive(next.beside(scaleOf100, oldSet))
			require.True(t, c.validatorStatus("old1").Overlapping)
			require.False(t, c.validatorStatus("old1").MayLeave)
			require.False(t, c.validatorStatus("old1").MustStay)
			c.block()
			c.requireActive(next)
			require.False(t, c.validatorStatus("old1").MayLeave, "it signs one more block")
			c.blocks(2)
			require.True(t, c.validatorStatus("old1").MayLeave)
			require.Empty(t, c.status().Overlap)

			c.now = changeover.SwitchTime.Add(overlapTime + unbonding - 2*time.Second)
			c.block()
			require.Equal(t, types.PhaseSwitched, c.phase())
			c.block()
			require.Equal(t, types.PhaseSettled, c.phase())
		})
	}
}

func TestOldSeatsArePaidOnlyWhileTheySignAndNeverJailed(t *testing.T) {
	c := overlapping(t, newSet)
	c.down["old3"] = true
	c.blocks(2)
	signing, absent := c.rewards("old2"), c.rewards("old3") // of equal stake
	c.blocks(2 * downtimeWindow)
	require.True(t, c.rewards("old2").Sub(signing).GT(c.rewards("old3").Sub(absent)))
	require.False(t, c.validator("old3").Jailed)
	require.Len(t, c.status().Overlap, len(oldSet))
	for _, m := range c.status().Overlap {
		require.Equal(t, m.Address != consAddress("old3").String(), m.Ready)
	}
	for name := range oldSet {
		c.down[name] = true
	}
	c.blocks(3)
	c.requireActive(newSet.beside(scaleOf100, oldSet))
}

func TestAnOldSeatThatDoubleSignsLosesWhatItWouldHaveAtL(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "after the overlap": overlapTime} {
		t.Run(name, func(t *testing.T) {
			c := overlapping(t, newSet)
			c.do(stakingtypes.NewMsgUndelegate(account("old2").String(), operator("old2").String(), stake(25)))
			c.blocks(5)
			height, at := c.height, c.now
			c.now = c.now.Add(wait)
			c.blocks(3)
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 1, height, at)
			c.accuse(abci.MisbehaviorType_LIGHT_CLIENT_ATTACK, "old2", 1, height, at)
			c.block()

			require.Equal(t, stake(30).Amount.MulRaw(95).QuoRaw(100), c.validator("old1").Tokens)
			fleeing, err := c.app.StakingKeeper.GetUnbondingDelegation(c.state(), account("old2"), operator("old2"))
			require.NoError(t, err)
			require.Equal(t, stake(25).Amount.MulRaw(95).QuoRaw(100), fleeing.Entries[0].Balance)
			require.False(t, c.sets[c.height+2].HasAddress(consAddress("old1")))
		})
	}
}

func TestAStakerInPowerIsSlashedOnItsOwnPowerDuringAnOverlap(t *testing.T) {
	c := switched(t, newSet)
	c.do(plan(t, &types.StakingTerms{}, withOverlap))
	c.startBeating(oldSet)
	c.block()
	c.until(types.PhaseSwitched)
	c.blocks(3)
	c.requireActive(oldSet.beside(scaleOf100, newSet))
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 30*scaleOf100, c.height, c.now)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "new1", 1, c.height, c.now)
	c.blocks(2)
	require.Equal(t, stake(30).Amount.MulRaw(95).QuoRaw(100), c.validator("old1").Tokens)
	c.requireActive(powers{"old2": 25, "old3": 25, "old4": 20}.beside(10*scaleOf100, powers{"new2": 1, "new3": 1, "new4": 1}))
}

func TestGovernanceEndsAnOverlap(t *testing.T) {
	c := overlapping(t, newSet)
	require.Error(t, c.try(&types.MsgEndOverlap{Authority: account("user").String(), PlanId: 1}))
	require.ErrorIs(t, c.try(&types.MsgEndOverlap{Authority: governance, PlanId: 2}), types.ErrNoOverlap)
	c.do(&types.MsgEndOverlap{Authority: governance, PlanId: 1})
	c.block()
	c.requireActive(newSet)
	require.ErrorIs(t, c.try(&types.MsgEndOverlap{Authority: governance, PlanId: 1}), types.ErrNoOverlap)
}

func TestASecondHandoffTakesOverTheSeatsOfARunningOverlap(t *testing.T) {
	third := powers{"old1": 50, "third": 50}
	for name, rules := range map[string]types.Rules{"with an overlap": withOverlap, "without": {}} {
		t.Run(name, func(t *testing.T) {
			c := overlapping(t, newSet)
			c.do(plan(t, listOf(third), rules))
			c.startBeating(third)
			for c.block(); c.phase() != types.PhaseSwitched; {
				c.block()
				require.False(t, rules.Overlap != nil && c.validatorStatus("old2").MayLeave)
			}
			c.blocks(2)
			handoff := c.status().Changeover.HandoffHeight
			c.requireSet(handoff, newSet)
			c.requireSet(handoff+1, third)
			if rules.Overlap == nil {
				c.requireActive(third)
				return
			}
			c.requireActive(third.beside(scaleOf100, oldSet, newSet))
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old2", 1, c.height, c.now)
			c.block()
			require.Equal(t, stake(25).Amount.MulRaw(95).QuoRaw(100), c.validator("old2").Tokens)
		})
	}
}

func TestOldSeatsMakeNoQuorumWithExactlyTwoThirds(t *testing.T) {
	c := overlapping(t, powers{"new1": 1, "new2": 1, "new3": 1})
	set := c.sets[c.height]
	require.Equal(t, 3+len(oldSet)+1, set.Size())
	var twoAndTheOld int64
	for name := range (powers{"new1": 1, "new2": 1}).beside(1, oldSet) {
		_, v := set.GetByAddress(consAddress(name))
		twoAndTheOld += v.VotingPower
	}
	require.LessOrEqual(t, 3*twoAndTheOld, 2*set.TotalVotingPower())
}

func TestAnOverlapOutlivesAnExportAtAnyOfItsBlocks(t *testing.T) {
	for after := range 5 { // from H
		for _, fromOne := range []bool{false, true} {
			t.Run(fmt.Sprint(after, fromOne), func(t *testing.T) {
				c := newChain(t, oldSet)
				c.do(plan(t, listOf(newSet), withOverlap))
				c.startBeating(newSet)
				c.until(types.PhaseCommitted)
				c.blocks(after)
				first := c.height + 1
				if fromOne {
					first = 1
				}
				next := c.reborn(first)
				next.requireSet(first, map[int]powers{0: oldSet, 1: newSet, 2: newSet.beside(scaleOf100, oldSet)}[min(after, 2)])
				next.blocks(6)
				next.requireActive(newSet.beside(scaleOf100, oldSet))
				next.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 1, next.height, next.now)
				next.block()
				require.Equal(t, stake(30).Amount.MulRaw(95).QuoRaw(100), next.validator("old1").Tokens)

				next.now = next.now.Add(overlapTime)
				next.block()
				last := next.reborn(next.height + 1) // whose first set still has the seats
				last.blocks(4)
				last.requireActive(newSet)
				require.True(t, last.validatorStatus("old2").MayLeave)
			})
		}
	}
}

func TestAListedKeyIsRotatedDuringAnOverlap(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, paidList(listedSet), withOverlap))
	c.startBeating(listedSet)
	c.until(types.PhaseSwitched)
	c.blocks(2)
	scale := c.sets[c.height].TotalVotingPower() / listedSet.set().TotalVotingPower()
	c.rotateListed("listed1", "listed1", "fresh")
	c.blocks(2)
	require.True(t, c.sets[c.height].HasAddress(consAddress("old1")))
	require.False(t, c.sets[c.height].HasAddress(consAddress("listed1")))
	require.Equal(t, listedSet["listed1"], c.signer("fresh").Power)
	_, fresh := c.sets[c.height].GetByAddress(consAddress("fresh"))
	require.InEpsilon(t, listedSet["listed1"]*scale, fresh.VotingPower, 1e-6)
}

func TestAProviderHearsNothingOfAnOverlap(t *testing.T) {
	h := awaitingReadiness(t, newSet, withOverlap)
	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	for name := range oldSet {
		h.down[name] = true
	}
	h.blocks(3 * downtimeWindow)
	require.Zero(t, h.reportsSent())
	h.update(powers{"new4": 0, "new1": 50})
	h.block()
	h.requireActive(powers{"new1": 50, "new2": 30, "new3": 20}.beside(scaleOf100))
	h.block()
	h.requireActive(powers{"new1": 50, "new2": 30, "new3": 20}.beside(scaleOf100, oldSet))

	h.down["new3"] = true
	h.blocks(2 * downtimeWindow)
	require.EqualValues(t, 1, h.reportsSent())
}

func TestAProviderThatIsLeftIsPaidForItsValidatorsOverlap(t *testing.T) {
	h := switched(t, newSet)
	h.do(plan(t, listOf(listedSet), withOverlap))
	h.startBeating(listedSet)
	h.block()
	h.until(types.PhaseSwitched)
	h.down["new1"] = true
	h.blocks(10)
	paid := h.balance(escrow)
	h.blocks(3 * downtimeWindow)
	require.Greater(t, h.balance(escrow), paid)
	require.Zero(t, h.reportsSent())
}

func TestAnOverlapChangesNoKeyOfATypeThatTheChainNoLongerAllows(t *testing.T) {
	c := overlapping(t, newSet)
	params := c.state().ConsensusParams()
	params.Validator.PubKeyTypes = []string{"secp256k1"}
	require.NoError(t, c.app.StoreConsensusParams(c.state(), params))
	c.now = c.now.Add(overlapTime)
	c.blocks(3)
	c.requireActive(newSet.beside(scaleOf100, oldSet)) // CometBFT would halt on any update of these keys
}

func TestAModuleThatLooksVotersUpFindsTheOldSeatsBesideStakers(t *testing.T) {
	c := switched(t, newSet)
	c.do(plan(t, &types.StakingTerms{}, withOverlap))
	c.startBeating(oldSet)
	c.block()
	c.until(types.PhaseSwitched)
	c.blocks(3)
	validators := &lookups.Validators{Keeper: c.app.StakingKeeper}
	validators.Follow(c.app.Changeover)
	ctx := c.state().WithVoteInfos(c.votes(c.height - 1))
	require.True(t, must(validators.GetValidatorByConsAddr(ctx, consAddress("new1"))).Tokens.IsZero())
	require.Equal(t, stake(30).Amount, must(validators.GetValidatorByConsAddr(ctx, consAddress("old1"))).Tokens)
}

func TestAKeyThatIsRotatedAwayOrResignsGetsNoSeatInTheOverlap(t *testing.T) {
	c := onAList(t, listedSet.and("leaver"))
	c.overlapWith(paidList(listedSet.and("stayer")), listedSet.and("stayer"))
	c.rotateListed("listed1", "listed1", "fresh")
	c.do(c.resignation("listed2"))
	c.blocks(8)
	require.True(t, c.sets[c.height].HasAddress(consAddress("leaver")))
	for _, name := range []string{"listed1", "listed2"} {
		require.False(t, c.sets[c.height].HasAddress(consAddress(name)), name)
		require.True(t, c.validatorStatus(name).MayLeave, name)
	}
}

func TestARenameTakesTheGasOfItsSimulationInAnOverlap(t *testing.T) {
	c := newChain(t, oldSet)
	c.overlapWith(paidList(listedSet), listedSet)
	rename := c.newName("listed1", "Alder")
	gasWith := func(votes []abci.VoteInfo) float64 {
		return c.gasOf(func(ctx sdk.Context) error {
			_, err := c.app.MsgServiceRouter().Handler(rename)(ctx.WithVoteInfos(votes), rename)
			return err
		})
	}
	require.Equal(t, gasWith(nil), gasWith(c.votes(c.height)))
}

func TestOldValidatorsMayLeaveASetThatHasNoRoomForAnOverlap(t *testing.T) {
	vast := powers{"new1": 1 << 57}
	c := overlapping(t, vast)
	c.requireActive(vast)
	require.True(t, c.validatorStatus("old1").MayLeave)
}

func TestAChangeOfOneMemberLeavesAnOverlapRunning(t *testing.T) {
	if knownbug.Open(t, "U28", "the overlap has ended early") {
		return
	}
	c := overlapping(t, listedSet)
	require.True(t, c.sets[c.height].HasAddress(consAddress("old1")))
	c.do(c.adding("new"))
	c.startBeating(listedSet.and("new"))
	c.block()
	c.until(types.PhaseSwitched)
	c.blocks(5)
	require.True(t, c.sets[c.height].HasAddress(consAddress("new")))
	require.True(t, c.sets[c.height].HasAddress(consAddress("old1")), "the overlap has ended early")
}

func TestAStrangerWhoBondsInEveryBlockDoesNotKeepAnOverlapsSeatsOut(t *testing.T) {
	if knownbug.Open(t, "U27", "the old validators have no seats") {
		return
	}
	c := onAList(t, listedSet)
	c.overlapWith(&types.StakingTerms{}, oldSet)
	seated := false
	for i := range 20 {
		name := fmt.Sprint("stranger", i)
		require.NoError(t, c.app.BankKeeper.SendCoins(c.state(), account("user"), account(name), sdk.NewCoins(stake(1))))
		c.do(createValidator(t, name, 1))
		c.block()
		seated = seated || c.sets[c.height+2].HasAddress(consAddress("listed1"))
	}
	c.blocks(5)
	require.True(t, c.sets[c.height].HasAddress(consAddress("listed1")), "they come once the set is left alone")
	require.True(t, seated, "the old validators have no seats for 20 blocks")
}
