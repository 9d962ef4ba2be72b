package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// holdForANewcomer has "user" become a validator that runs no node.
func (c *chain) holdForANewcomer(t *testing.T, power int64) {
	c.down["user"] = true
	c.do(createValidator(t, "user", power))
	c.blocks(2)
	require.NotNil(c, c.status().HeldSince)
}

func (c *chain) shedForSilence(name string) {
	c.down[name] = true
	c.blocks(20)
	c.runFor(10 * time.Minute)
	c.blocks(3)
	require.False(c, c.isActive(name), "%s is not shed", name)
}

func TestAHoldGivesNoSeatBackToAConvictedKey(t *testing.T) {
	for name, next := range map[string]powers{"of the old set": listedSet, "of both sets": {"listed1": 100, "c": 1}} {
		t.Run(name, func(t *testing.T) {
			c := neverJailing(t, powers{"a": 400, "b": 350, "c": 250})
			c.do(plan(t, listOf(next), shedTheSilent))
			c.blocks(4)
			signed := c.height
			c.shedForSilence("c")
			c.holdForANewcomer(t, 600)
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "c", 250, signed, c.now)
			c.blocks(2)
			require.True(t, c.validator("c").Jailed)
			delete(c.down, "c")
			c.beating["c"] = true
			c.blocks(10)
			c.requireActive(powers{"a": 400, "b": 350})
			require.EqualValues(t, 250, c.status().ShedPower, "it still counts against the cap")
		})
	}
}

func TestAHeldSetShedsTheLongSilentWithinItsCap(t *testing.T) {
	c := withRules(t, powers{"a": 600, "b": 200, "c": 200}, shedTheSilent)
	c.holdForANewcomer(t, 600)
	c.shedForSilence("c")
	c.down["b"] = true
	c.blocks(20)
	c.runFor(11 * time.Minute)
	c.requireActive(powers{"a": 600, "b": 200})
	require.NotNil(t, c.status().HeldSince)
}

func TestAHeldSetShedsItsLeaversWhenTheGateArms(t *testing.T) {
	c := afterStops(t, powers{"a": 20, "b": 20, "c": 30, "d": 30}, "a")
	c.holdForANewcomer(t, 70)
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	c.down["b"] = true
	c.until(types.PhaseSwitched)
}

func TestAProviderHearsOfASeatThatAHoldGaveBack(t *testing.T) {
	h := switched(t, newSet)
	clear(h.beating)
	h.do(plan(t, &types.StakingTerms{}, shedSoon))
	h.down["new2"] = true
	h.blocks(14)
	require.False(t, h.isActive("new2"))
	h.update(powers{"whale": 100})
	delete(h.down, "new2")
	h.beating["new2"] = true
	h.blocks(5)
	h.requireActive(newSet)
	require.NotNil(t, h.status().HeldSince)

	h.update(powers{"whale": 0})
	h.blocks(3)
	record := h.record().Record
	require.Equal(t, record.ValsetUpdateId, record.ActiveValsetUpdateId)
}

// shedAsOfVersion2 leaves the only record that version had of the shed: what the present offer gives them.
func (c *chain) shedAsOfVersion2(shedPower int64) {
	var activeSet types.ActiveSet
	key := []byte{2}
	c.app.Codec.MustUnmarshal(c.moduleStore().Get(key), &activeSet)
	activeSet.Unseated, activeSet.ShedPower = nil, shedPower
	c.moduleStore().Set(key, c.app.Codec.MustMarshal(&activeSet))
	c.asOfVersion2()
}

func TestAHoldThatBeganUnderVersion2KeepsItsCap(t *testing.T) {
	c := withRules(t, powers{"a": 460, "b": 230, "c": 310}, shedTheSilent)
	c.shedForSilence("c")
	c.holdForANewcomer(t, 600)
	c.do(stakingtypes.NewMsgUndelegate(account("c").String(), operator("c").String(), stake(310)))
	c.blocks(2)
	c.shedAsOfVersion2(0)
	c.upgrade()

	c.block(c.encode(c.notice("b")))
	c.blocks(3)
	require.GreaterOrEqual(t, c.sets[c.height+2].TotalVotingPower(), int64(667), "more than a third is shed")
}

func TestAHoldThatBeginsInTheUpgradesBlockKeepsItsCap(t *testing.T) {
	c := withRules(t, powers{"a": 460, "b": 230, "c": 310}, shedTheSilent)
	c.shedForSilence("c")
	c.shedAsOfVersion2(310)
	c.down["user"] = true
	c.do(createValidator(t, "user", 600))
	c.do(stakingtypes.NewMsgUndelegate(account("c").String(), operator("c").String(), stake(310)))
	c.blocks(2)
	require.NotNil(t, c.status().HeldSince)

	c.block(c.encode(c.notice("b")))
	c.blocks(3)
	c.requireActive(powers{"a": 460, "b": 230})
}

func TestAHoldThatBeganUnderVersion2SeatsNoneOfTheHeldStake(t *testing.T) {
	c := withRules(t, powers{"a": 700, "b": 200, "c": 100}, shedTheSilent)
	c.shedForSilence("c")
	c.holdForANewcomer(t, 900)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("c").String(), stake(400)))
	c.blocks(2)
	c.shedAsOfVersion2(500)
	c.upgrade()

	delete(c.down, "c")
	c.beating["c"] = true
	c.blocks(10)
	c.requireActive(powers{"a": 700, "b": 200})
}

func TestAHoldGivesSeatsBackOnceThatOfVersion2HasEnded(t *testing.T) {
	c := withRules(t, powers{"a": 700, "b": 200, "c": 100}, shedTheSilent)
	c.shedForSilence("c")
	c.holdForANewcomer(t, 600)
	c.shedAsOfVersion2(100)
	c.upgrade()
	c.do(stakingtypes.NewMsgUndelegate(account("user").String(), operator("user").String(), stake(599)))
	c.blocks(3)
	require.Nil(t, c.status().HeldSince)

	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("user").String(), stake(600)))
	c.blocks(2)
	require.NotNil(t, c.status().HeldSince)
	delete(c.down, "c")
	c.beating["c"] = true
	c.blocks(10)
	require.NotNil(t, c.status().HeldSince)
	require.True(t, c.isActive("c"))
}

func TestAHoldFromVersion2ShedsThoughALeaverWithdrewBeforeIt(t *testing.T) {
	if knownbug.Open(t, "M101", "the hold sheds nobody") {
		return
	}
	c := withRules(t, powers{"a": 600, "b": 200, "c": 100}, shedTheSilent)
	c.shedForSilence("c")
	c.do(stakingtypes.NewMsgUndelegate(account("c").String(), operator("c").String(), stake(100)))
	c.blocks(2)
	c.holdForANewcomer(t, 600)
	c.shedAsOfVersion2(0)
	c.upgrade()

	c.down["b"] = true
	c.blocks(20)
	c.runFor(11 * time.Minute)
	require.False(t, c.isActive("b"), "the hold sheds nobody")
}

func TestNoUpdateCountsOnANewcomerThatHasStopped(t *testing.T) {
	c := afterStops(t, powers{"a": 80, "b": 20})
	c.down["b"] = true
	c.blocks(2)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("b").String(), stake(100)))
	c.holdForANewcomer(t, 60)
	c.block(c.encode(c.heartbeat("user", c.height-2)))
	c.block(c.encode(c.notice("user")))
	c.do(stakingtypes.NewMsgUndelegate(account("user").String(), operator("b").String(), stake(100)))
	c.blocks(5)
}

func TestANewcomerWithdrawsItsHeartbeatOnceWithNoPlanPending(t *testing.T) {
	c := afterStops(t, powers{"a": 80, "b": 20})
	c.down["b"] = true
	c.blocks(2)
	c.grantee("b", 100)
	c.holdForANewcomer(t, 60)
	c.do(&types.MsgCancel{Authority: governance})
	c.block()
	require.Zero(t, c.validatorStatus("user").NoticeHeight)
	require.ErrorIs(t, c.try(c.notice("user")), types.ErrForeignHeartbeat, "it has no heartbeat to withdraw")

	heartbeat := c.heartbeat("user", c.height-2)
	c.block(c.encode(heartbeat))
	require.Equal(t, c.height-2, c.validatorStatus("user").NoticeHeight)
	require.Zero(t, c.block(c.encode(c.notice("user")))[0].Code)
	require.False(t, c.validatorStatus("user").Counted)
	require.ErrorIs(t, c.try(c.notice("user")), types.ErrForeignHeartbeat)
	require.ErrorIs(t, c.try(heartbeat), types.ErrEarlyHeartbeat)
	c.do(stakingtypes.NewMsgUndelegate(account("user").String(), operator("b").String(), stake(100)))
	c.blocks(5)
	require.False(t, c.isActive("user"))

	delete(c.down, "user")
	c.beating["user"] = true
	c.blocks(5)
	require.True(t, c.isActive("user"))
}

func TestAWithdrawalSeatsNoShedValidatorUnheard(t *testing.T) {
	if knownbug.Open(t, "M94", "seated with no heartbeat") {
		return
	}
	c := afterStops(t, powers{"a": 30, "b": 20, "c": 50}, "a")
	c.shedForSilence("a")
	c.do(stakingtypes.NewMsgUndelegate(account("b").String(), operator("b").String(), stake(20)))
	c.blocks(4)
	require.False(t, c.isActive("a"), "seated with no heartbeat")
}
