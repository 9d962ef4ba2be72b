package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/x/changeover/types"
)

// notice is what a validator's node sends if it is stopped now.
func (c *chain) notice(name string) *types.MsgHeartbeat {
	notice := c.heartbeat(name, c.height-2)
	notice.Leaving = true
	require.NoError(c, notice.Sign(consensusKey(name), chainID))
	return notice
}

func withAPlan(t *testing.T, next powers) *chain {
	c := newChain(t, oldSet)
	slashing, err := c.app.SlashingKeeper.GetParams(c.state())
	require.NoError(t, err)
	slashing.SignedBlocksWindow = 10_000
	require.NoError(t, c.app.SlashingKeeper.SetParams(c.state(), slashing))
	c.do(plan(t, listOf(next), types.Rules{}))
	c.blocks(4)
	return c
}

func TestSilenceAloneShedsOnlyAfterTenMinutes(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.down["old1"] = true
	c.blocks(20)
	c.now = c.now.Add(10*time.Minute - 25*time.Second)
	c.blocks(5)
	c.requireActive(oldSet)
	c.blocks(2)
	require.False(t, c.isActive("old1"))
}

func TestANoticeShedsAtOnceAndCountsOnce(t *testing.T) {
	c := withAPlan(t, listedSet)
	require.Equal(t, c.height-2, c.validatorStatus("old1").NoticeHeight)
	notice, earlier := c.notice("old1"), c.heartbeat("old1", c.height-2)
	require.Zero(t, must(c.app.CheckTx(&abci.RequestCheckTx{Tx: c.encode(notice)})).Code)
	require.Zero(t, c.block(c.encode(notice))[0].Code)
	require.False(t, c.isActive("old1"))
	require.True(t, c.validatorStatus("old1").GaveNotice)
	require.ErrorIs(t, c.try(earlier), types.ErrEarlyHeartbeat, "nothing from before a notice undoes it")

	// It had only restarted.
	c.beating["old1"] = true
	for !c.isActive("old1") {
		require.Less(t, c.height, notice.Height+10)
		c.block()
	}
	for range 40 {
		require.Error(t, c.try(notice))
		c.block()
		c.requireActive(oldSet)
	}
	require.Zero(t, c.block(c.encode(c.notice("old1")))[0].Code)
	require.False(t, c.isActive("old1"), "a new one counts")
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
	require.False(t, c.isActive("old1"))
	require.Zero(t, c.status().Gate.ReadyPower)
}

func TestANoticeThatTheCapPutsOffStandsWhileItsValidatorIsSilent(t *testing.T) {
	c := withAPlan(t, listedSet)
	c.block(c.encode(c.notice("old1")), c.encode(c.notice("old3")), c.encode(c.notice("old4")))
	c.blocks(2)
	c.down["old1"], c.down["old4"] = true, true // and old3 has only restarted
	c.blocks(40)
	c.requireActive(powers{"old2": 25, "old3": 25, "old4": 20})

	delete(c.down, "old1")
	c.beating["old1"] = true
	c.blocks(3)
	c.requireActive(powers{"old1": 30, "old2": 25, "old3": 25})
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
	if knownbug.Open(t, "N5", "it is shed for the halt") {
		return
	}
	c := withAPlan(t, listedSet)
	c.down["old1"] = true
	c.blocks(3)
	c.now = c.now.Add(time.Hour)
	c.blocks(15)
	require.True(t, c.isActive("old1"), "it is shed for the halt")
}
