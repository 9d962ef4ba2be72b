package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// notice is what a validator's node sends if it is stopped now.
func (c *chain) notice(name string) *types.MsgHeartbeat {
	notice := c.heartbeat(name, c.height-2)
	notice.Leaving = true
	require.NoError(c, notice.Sign(consensusKey(name), chainID))
	return notice
}

func neverJailing(t *testing.T, old powers) *chain {
	c := newChain(t, old)
	slashing, err := c.app.SlashingKeeper.GetParams(c.state())
	require.NoError(t, err)
	slashing.SignedBlocksWindow = 10_000
	require.NoError(t, c.app.SlashingKeeper.SetParams(c.state(), slashing))
	return c
}

func withAPlan(t *testing.T, next powers) *chain {
	c := neverJailing(t, oldSet)
	c.do(plan(t, listOf(next), types.Rules{}))
	c.blocks(4)
	return c
}

func TestANoticeOutlastsThePlanAndShedsAfterTenMinutes(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.stop("old4")
	c.do(&types.MsgCancel{Authority: governance})
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.runFor(9 * time.Minute)
	c.requireActive(oldSet)
	c.runFor(70 * time.Second)
	require.False(t, c.isActive("old4"))
}

func TestSilenceAloneShedsOnlyAfterTenMinutes(t *testing.T) {
	c := withRules(t, oldSet, shedTheSilent)
	c.down["old1"] = true
	c.blocks(20)
	c.runFor(10*time.Minute - 25*time.Second)
	c.blocks(5)
	c.requireActive(oldSet)
	c.blocks(2)
	require.False(t, c.isActive("old1"))
}

// stop does as nodes do at a clean stop.
func (c *chain) stop(names ...string) {
	var notices [][]byte
	for _, name := range names {
		delete(c.beating, name)
		notices = append(notices, c.encode(c.notice(name)))
	}
	for _, result := range c.block(notices...) {
		require.Zero(c, result.Code, result.Log)
	}
	for taken := c.height; c.validatorStatus(names[0]).MustStay; c.block() {
		require.Less(c, c.height, taken+2)
	}
	for _, name := range names {
		c.down[name] = true
	}
}

func tenWithAPlan(t *testing.T) (*chain, powers) {
	old := powers{}
	for _, name := range "abcdefghij" {
		old[string(name)] = 10
	}
	c := neverJailing(t, old)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.blocks(4)
	return c, old
}

func TestARestartCostsNoSeatAndItsNoticeCountsOnce(t *testing.T) {
	c := withAPlan(t, listedSet)
	require.Equal(t, c.height-2, c.validatorStatus("old1").NoticeHeight)
	require.False(t, c.validatorStatus("old1").MustStay)
	notice, earlier := c.notice("old1"), c.heartbeat("old1", c.height-2)
	require.Zero(t, must(c.app.CheckTx(&abci.RequestCheckTx{Tx: c.encode(notice)})).Code)
	require.Zero(t, c.block(c.encode(notice))[0].Code)
	require.True(t, c.validatorStatus("old1").GaveNotice)
	require.ErrorIs(t, c.try(earlier), types.ErrEarlyHeartbeat, "nothing from before a notice undoes it")
	c.down["old1"] = true
	c.blocks(5)

	// Another crashes, and only its return can end the stall.
	c.down, c.beating["old1"] = map[string]bool{"old2": true}, true
	for range 40 {
		require.Error(t, c.try(notice))
		c.block()
		require.False(t, c.validatorStatus("old1").GaveNotice)
	}
	require.Zero(t, c.countEvents("changeover.v1.EventShed"))
	require.Zero(t, c.block(c.encode(c.notice("old1")))[0].Code, "a new one counts")
}

func TestARollingRestartShedsNobody(t *testing.T) {
	c, old := tenWithAPlan(t)
	for name := range old {
		c.stop(name)
		c.blocks(3)
		delete(c.down, name)
		c.beating[name] = true
	}
	c.blocks(3)
	require.Zero(t, c.countEvents("changeover.v1.EventShed"))
}

func TestHalfOfTheOldSetCanStopWithinSeconds(t *testing.T) {
	for name, groups := range map[string][][]string{
		"one by one":  {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}},
		"in groups":   {{"a", "b", "c"}, {"d", "e"}},
		"all at once": {{"a", "b", "c", "d", "e"}},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := tenWithAPlan(t)
			for _, group := range groups {
				c.stop(group...)
			}
			c.blocks(3)
			require.Len(t, c.status().Shed, 3)
			c.startBeating(listedSet)
			c.until(types.PhaseSwitched)
		})
	}
}

// The block that ends a stall has the commit from before it, which those who then crashed had signed.
func TestRestartsInAStallDoNotStallTheChainAgain(t *testing.T) {
	c, old := tenWithAPlan(t)
	c.block(c.encode(c.notice("a")), c.encode(c.notice("b")), c.encode(c.notice("c")), c.encode(c.notice("d")))
	c.down = map[string]bool{"h": true, "i": true, "j": true}
	c.blocks(10)
	c.requireActive(old)
}

func TestMembersOfBothSetsThatHaveStoppedDoNotHoldTheSwapForShedAfter(t *testing.T) {
	c := planWithSmallMembersOfBothSets(t, 4, types.Rules{})
	ready := c.beating
	c.beating = nil
	c.blocks(4)
	c.stop("small0", "small1", "small2", "small3")
	c.blocks(2)
	c.beating = ready
	c.blocks(downtimeWindow - 10) // and then they would be jailed
	require.Equal(t, types.PhaseSwitched, c.phase())
	require.Equal(t, 4, c.countEvents("changeover.v1.EventShed"))
}

func TestOnlyASeatedValidatorsOwnNoticeDuringThePlanIsTaken(t *testing.T) {
	c := withAPlan(t, powers{"old1": 1, "new1": 9})
	heartbeat := c.heartbeat("old1", c.height-2)
	require.NoError(t, c.try(c.heartbeat("old1", c.height-3)))
	heartbeat.Leaving = true
	require.ErrorIs(t, c.try(heartbeat), types.ErrHeartbeatSignature, "a heartbeat is no notice")
	forged := c.notice("old2")
	forged.Validator = heartbeat.Validator
	require.ErrorIs(t, c.try(forged), types.ErrHeartbeatSignature)
	require.ErrorIs(t, c.try(c.notice("new1")), types.ErrForeignHeartbeat)

	notice := c.notice("old2")
	c.do(&types.MsgCancel{Authority: governance})
	require.ErrorIs(t, c.try(notice), types.ErrForeignHeartbeat)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	require.ErrorIs(t, c.try(notice), types.ErrForeignHeartbeat, "it was for another plan")
	c.block()
	c.requireActive(oldSet)
}

func TestANoticeWithdrawsTheReadinessOfAMemberOfBothSets(t *testing.T) {
	c := withAPlan(t, powers{"old1": 1, "new1": 9})
	require.NoError(t, c.try(c.heartbeat("old1", c.height-2)))
	c.block(c.encode(c.notice("old1")))
	require.Zero(t, c.status().Gate.ReadyPower)
}

func TestANoticeStandsWhileItsValidatorIsSilent(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.stop("old4")
	c.blocks(40)
	c.requireActive(oldSet)
	c.stop("old3")
	c.blocks(3)
	c.requireActive(powers{"old1": 30, "old2": 25, "old4": 20})
}

func TestANodeIsAskedForItsNoticeFromTheBlockThatApprovesThePlan(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(2)
	require.Zero(t, c.validatorStatus("old1").NoticeHeight)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.block()
	require.NotZero(t, c.validatorStatus("old1").NoticeHeight)
	require.ErrorIs(t, c.try(c.notice("old1")), types.ErrStaleHeartbeat, "on which its node tries again")
	c.block()
	require.NoError(t, c.try(c.notice("old1")))
}

// Without old1 there would be no quorum, and so no block for the heartbeat that seats it again.
func TestARestartBesideADeadValidatorDoesNotHaltTheChain(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.down["old2"] = true
	c.blocks(2)
	require.Zero(t, c.block(c.encode(c.notice("old1")))[0].Code)
	for range 40 {
		c.block()
		c.requireActive(oldSet)
	}
}

func TestAHaltIsNoSilence(t *testing.T) {
	for name, planned := range map[string]bool{"during a plan": true, "just before one": false} {
		t.Run(name, func(t *testing.T) {
			c := neverJailing(t, oldSet)
			if planned {
				c.do(plan(t, listOf(listedSet), shedTheSilent))
			}
			c.down["old1"] = true
			c.blocks(3)
			c.now = c.now.Add(time.Hour)
			if c.block(); !planned {
				c.do(plan(t, listOf(listedSet), shedTheSilent))
			}
			c.runFor(9 * time.Minute)
			require.True(t, c.isActive("old1"), "it is shed for the halt")
			c.runFor(time.Minute)
			require.False(t, c.isActive("old1"))
		})
	}
}

func TestNobodyIsPassedOverForAHalt(t *testing.T) {
	all, present, _ := neighbours(16, 0, 5)
	c := newChain(t, largeOldSet)
	c.do(plan(t, listOf(all), types.Rules{Patience: 1, ShedAfter: shedTheSilent.ShedAfter}))
	c.startBeating(present)
	c.blocks(5)
	c.now = c.now.Add(time.Hour)
	c.blocks(30)
	require.Equal(t, types.PhaseAwaitingReadiness, c.phase())
}

func TestAHeartbeatThatOpensNoGateIsToldApart(t *testing.T) {
	c := withAPlan(t, powers{"old3": 1, "new1": 9})
	require.False(t, c.validatorStatus("old4").Returning)
	c.block(c.encode(c.notice("old3")), c.encode(c.notice("old4")))
	require.True(t, c.validatorStatus("old4").Returning)
	require.False(t, c.validatorStatus("old3").Returning)
	require.True(t, shedding(t, oldSet, "old1").validatorStatus("old1").Returning)
}
