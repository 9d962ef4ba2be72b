package changeover_test

import (
	"testing"
	"time"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

func withRules(t *testing.T, old powers, rules types.Rules) *chain {
	c := neverJailing(t, old)
	c.do(plan(t, listOf(listedSet), rules))
	c.blocks(4)
	return c
}

// afterStops has a plan, during which some have stopped cleanly, one after another.
func afterStops(t *testing.T, old powers, names ...string) *chain {
	c := withRules(t, old, types.Rules{})
	for _, name := range names {
		c.stop(name)
		c.blocks(5)
	}
	return c
}

func TestLeaversAreShedUpToTheCapWhateverTheirSizes(t *testing.T) {
	c := afterStops(t, powers{"a": 16, "b": 16, "c": 20, "d": 48}, "a", "b", "c")
	c.requireActive(powers{"c": 19, "d": 48})
	c.down, c.beating = nil, map[string]bool{"a": true, "b": true, "c": true}
	c.blocks(5)
	c.requireActive(powers{"a": 16, "b": 16, "c": 20, "d": 48})
}

func TestTwoOfFourEqualSeatsCanLeave(t *testing.T) {
	c := afterStops(t, powers{"a": 1000, "b": 1000, "c": 1000, "d": 1000}, "a", "b")
	require.NotEmpty(t, c.status().Shed)
}

func TestTwoOfFourSeatsWithAPowerOfOneCanLeave(t *testing.T) {
	c := afterStops(t, powers{"a": 1, "b": 1, "c": 1, "d": 1}, "a", "b")
	require.NotEmpty(t, c.status().Shed)
}

func TestAnEarlyLeaverHasNoSeatAtL(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 30, "d": 30}, "a")
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.False(t, c.sets[c.status().Changeover.HandoffHeight].HasAddress(consAddress("a")))
	c.down["b"] = true
	c.until(types.PhaseSwitched)
}

func TestBesideALeaverThatWasTooLateToBeShedTheRestStayForL(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 30, "d": 30})
	c.startBeating(listedSet)
	for c.until(types.PhaseArmed); c.height < c.status().Changeover.HandoffHeight-2; {
		c.block()
	}
	require.Zero(t, c.block(c.encode(c.notice("a")))[0].Code)
	c.down["a"] = true
	require.Equal(t, types.PhaseCommitted, c.phase())
	require.True(t, c.validatorStatus("b").MustStay)
	c.block()
	require.False(t, c.validatorStatus("b").MustStay)
}

func TestAStopDuringAPauseCostsNoMoreThanThePause(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 10, "d": 50}, "a")
	c.down["c"] = true
	c.blocks(2)
	c.stop("b")
	delete(c.down, "c")
	c.blocks(5)
	require.NotEmpty(t, c.status().Shed)
}

func TestWhileALeaverHasItsSeatTheNextStaysUntilTheChainHasItsNotice(t *testing.T) {
	c := afterStops(t, powers{"a": 10, "b": 12, "c": 12, "d": 66}, "a")
	require.True(t, c.validatorStatus("b").MustStay, "c may be stopping too")
	c.block(c.encode(c.notice("b")))
	require.False(t, c.validatorStatus("b").MustStay)
}

func TestAWithdrawalVoidsNoNotice(t *testing.T) {
	c := afterStops(t, powers{"a": 30, "b": 20, "c": 50}, "a")
	c.do(stakingtypes.NewMsgUndelegate(account("b").String(), operator("b").String(), stake(20)))
	c.blocks(4)
	c.down["b"] = true
	c.blocks(4)
	c.requireActive(powers{"a": 4, "c": 50})
}

func TestLeaversAreShedWhileAnUpdateStaysHeld(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 21, "c": 58, "dead": 1}, "a")
	c.down["dead"] = true
	c.blocks(2)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("dead").String(), stake(100)))
	c.blocks(2)
	c.stop("b")
	c.blocks(5)
	c.requireActive(powers{"b": 8, "c": 58, "dead": 1})
	require.NotNil(t, c.status().HeldSince)
}

func TestANoticeExpiresIfItsSenderSignsAgain(t *testing.T) {
	c := afterStops(t, oldSet, "old4")
	require.True(t, c.validatorStatus("old4").GaveNotice)
	delete(c.down, "old4") // on a node that sends no heartbeat
	c.blocks(55)
	require.False(t, c.validatorStatus("old4").GaveNotice)
	c.stop("old3")
	c.blocks(3)
	c.requireActive(oldSet)
}

func TestTheShedReturnWithinTenBlocksAndMakeRoomForANoticeThatTheCapPutOff(t *testing.T) {
	c := afterStops(t, powers{"a": 33, "b": 20, "c": 20, "d": 27}, "b", "a")
	c.blocks(40)
	c.requireActive(powers{"b": 20, "c": 20, "d": 27})
	delete(c.down, "a")
	c.beating["a"] = true
	for back := c.height; !c.isActive("a"); c.block() {
		require.Less(t, c.height, back+10)
	}
	c.blocks(3)
	c.startBeating(listedSet)
	c.until(types.PhaseArmed)
	c.blocks(2)
	c.requireActive(powers{"a": 33, "c": 20, "d": 27})
}

func TestBesideALeaverWithPartOfASeatTheRestStayForL(t *testing.T) {
	c := afterStops(t, powers{"a": 16, "b": 16, "c": 20, "d": 38, "e": 10}, "a", "b", "c")
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.True(t, c.validatorStatus("e").MustStay)
	c.block()
	require.False(t, c.validatorStatus("e").MustStay)
}

func TestAHeldSetLosesNoMoreThanTheCapThoughTheShedWithdraw(t *testing.T) {
	old := powers{"a": 320, "b": 200, "c": 150, "d": 329, "dead": 1}
	c := afterStops(t, old)
	c.down["dead"] = true
	c.blocks(2)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("dead").String(), stake(5000)))
	c.blocks(2)
	for _, name := range []string{"a", "b", "c"} {
		c.block(c.encode(c.notice(name)))
		c.blocks(2)
		c.do(stakingtypes.NewMsgUndelegate(account(name).String(), operator(name).String(), stake(old[name])))
		c.blocks(2)
		require.NotNil(t, c.status().HeldSince)
		require.GreaterOrEqual(t, c.sets[c.height+2].TotalVotingPower(), int64(667))
	}
	require.EqualValues(t, 333, c.status().ShedPower)
}

func TestANoticeStandsForAsLongAsItsNodeMayTakeToStop(t *testing.T) {
	c := afterStops(t, oldSet)
	c.block(c.encode(c.notice("old4")))
	c.blocks(40)
	c.down["old4"] = true
	c.blocks(3)
	require.True(t, c.validatorStatus("old4").GaveNotice)
}

func TestAnExportKeepsNotices(t *testing.T) {
	h := &providerStore{chain: afterStops(t, powers{"a": 30, "b": 20, "c": 50}, "a")}
	h.restartFromExport()
	h.blocks(5)
	h.stop("b")
	h.blocks(5)
	h.requireActive(powers{"b": 20, "c": 50})
}

func TestADelegationOfAnySizeToALeaverStallsNoLaterStop(t *testing.T) {
	for _, amounts := range [][]int64{{100}, {200}, {40, 40, 40, 40}, {5000}} {
		c := afterStops(t, powers{"a": 300, "b": 200, "c": 500}, "a")
		for _, amount := range amounts {
			c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("a").String(), stake(amount)))
			c.blocks(3)
		}
		c.stop("b")
		c.blocks(5)
	}
}

// No seat that old4 could be left serves both. With 3 or more the first stalls, and with 10 or less the second does.
func TestACrashBesideALeaverStallsNoChainThatCouldHaveGoneOn(t *testing.T) {
	t.Run("the leaver stays away", func(t *testing.T) {
		if knownbug.Open(t, "M77", "the chain stalls at height") {
			return
		}
		c := afterStops(t, oldSet, "old4")
		c.down["old2"] = true
		c.blocks(3)
	})
	t.Run("it was only restarting", func(t *testing.T) {
		c := afterStops(t, oldSet, "old4")
		c.down = map[string]bool{"old1": true}
		c.blocks(3)
	})
}

func TestARestartInAHoldGivesTheHeldSeatBackThoughItsStakeHasMoved(t *testing.T) {
	restartInAHoldAfterWithdrawing(t, 209)
}

func TestARestartInAHoldGivesTheHeldSeatBackThoughAllItsStakeHasLeft(t *testing.T) {
	if knownbug.Open(t, "M66", `height \d+ has ValidatorSet`) {
		return
	}
	restartInAHoldAfterWithdrawing(t, 210)
}

func restartInAHoldAfterWithdrawing(t *testing.T, withdrawn int64) {
	old := powers{"a": 300, "b": 279, "c": 210, "d": 210, "dead": 1}
	c := afterStops(t, old)
	c.down["dead"] = true
	c.blocks(2)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("dead").String(), stake(600)))
	c.do(stakingtypes.NewMsgDelegate(account("c").String(), operator("c").String(), stake(120)))
	c.do(stakingtypes.NewMsgUndelegate(account("d").String(), operator("d").String(), stake(withdrawn)))
	c.blocks(2)
	c.stop("c", "d")
	c.blocks(70)
	require.Len(t, c.status().Shed, 2)
	c.down, c.beating = map[string]bool{"dead": true}, map[string]bool{"c": true, "d": true}
	c.blocks(3)
	c.requireActive(old)
}

func TestAValidatorThatLNeedsStaysForIt(t *testing.T) {
	c := afterStops(t, powers{"a": 28, "b": 25, "c": 24, "d": 23}, "a")
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.True(t, c.validatorStatus("b").MustStay)
	c.block()
	require.False(t, c.validatorStatus("b").MustStay)
}

func TestALeaverIsNotJailedWhileItsSheddingIsPutOff(t *testing.T) {
	for shedCap, jailed := range map[types.Fraction]bool{{}: false, {Denominator: 1}: true} {
		c := newChain(t, oldSet)
		c.do(plan(t, listOf(listedSet), types.Rules{ShedCap: shedCap, ShedAfter: 2 * downtimeWindow * time.Second}))
		c.blocks(4)
		c.stop("old4")
		c.blocks(2 * downtimeWindow)
		require.False(t, c.validator("old4").Jailed)
		c.blocks(downtimeWindow)
		require.Equal(t, jailed, c.validator("old4").Jailed, "only jail removes one that cannot be shed")
	}
}

func TestNoUpdateCountsOnTheVoteOfALeaver(t *testing.T) {
	c := afterStops(t, powers{"a": 300, "b": 240, "c": 230, "d": 230})
	c.block(c.encode(c.notice("a")))
	require.False(t, c.validatorStatus("a").MustStay)
	c.grantee("a", 60)
	c.down["a"] = true
	c.blocks(5)
	require.Nil(t, c.status().HeldSince)
}

func TestTwoThatStopTogetherAfterHBothStayForL(t *testing.T) {
	c := afterStops(t, powers{"a": 50, "b": 25, "c": 25})
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	for _, name := range []string{"b", "c"} {
		if !c.validatorStatus(name).MustStay {
			c.down[name] = true
		}
	}
	c.block()
	require.False(t, c.validatorStatus("b").MustStay)
	c.until(types.PhaseSwitched)
}

func TestWhileTheGateIsArmedThoseWhomLNeedsStayForIt(t *testing.T) {
	for name, test := range map[string]struct{ crashed, leavers []string }{
		"beside a crash": {[]string{"d"}, []string{"c"}},
		"three together": {nil, []string{"b", "c", "d"}},
		"all together":   {nil, []string{"a", "b", "c", "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := afterStops(t, powers{"a": 25, "b": 25, "c": 25, "d": 25})
			for _, name := range test.crashed {
				c.down[name] = true
			}
			c.blocks(2)
			c.startBeating(listedSet)
			c.until(types.PhaseArmed)
			var notices [][]byte
			for _, name := range test.leavers {
				notices = append(notices, c.encode(c.notice(name)))
			}
			for c.block(notices...); c.phase() != types.PhaseSwitched; c.block() {
				require.Contains(t, []types.Phase{types.PhaseArmed, types.PhaseCommitted}, c.phase())
				for _, name := range test.leavers {
					if !c.validatorStatus(name).MustStay {
						c.down[name] = true
					}
				}
			}
			require.Len(t, c.down, len(test.crashed)+len(test.leavers), "nobody stays beyond L")
		})
	}
}

func TestWhileTheGateIsArmedALeaverWhomLDoesNotNeedGoes(t *testing.T) {
	c := afterStops(t, powers{"a": 25, "b": 25, "c": 25, "d": 25})
	c.startBeating(listedSet)
	c.until(types.PhaseArmed)
	require.False(t, c.validatorStatus("d").MustStay)
}
