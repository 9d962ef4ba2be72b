package changeover_test

import (
	"testing"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// afterStops has a plan, during which some have stopped cleanly, one after another.
func afterStops(t *testing.T, old powers, names ...string) *chain {
	c := neverJailing(t, old)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.blocks(4)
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

func TestAnEarlyLeaverHasNoSeatAtL(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 30, "d": 30}, "a")
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.False(t, c.validatorStatus("b").MustStay)
	c.down["b"] = true
	c.until(types.PhaseSwitched)
}

func TestBesideALeaverThatWasTooLateToBeShedTheRestStayForL(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 30, "d": 30})
	c.startBeating(listedSet)
	for c.until(types.PhaseArmed); c.height < c.status().Changeover.HandoffHeight-2; {
		c.block()
	}
	c.stop("a")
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
	c.blocks(40)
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
