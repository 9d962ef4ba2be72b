package changeover_test

import (
	"testing"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestDeparturesOneAfterAnotherDoNotAddUpToAStall(t *testing.T) {
	h := awaitingReadiness(t, newSet, shedSoon)
	h.down["old4"] = true
	h.blocks(14)
	remaining := powers{"old1": 30, "old2": 25, "old3": 25}
	h.requireActive(remaining)
	require.Equal(t, []string{consAddress("old4").String()}, h.status().Shed)

	h.down["old3"] = true // 45 of the 100 are now gone
	h.blocks(14)
	h.requireActive(remaining) // shedding both would pass the cap

	h.startBeating(powers{"new1": 40, "new2": 30})
	h.blocks(8)
	require.Equal(t, types.PhaseCommitted, h.phase(), "the old set is at risk, so patience is over")
	h.requireActive(newSet)
	require.Empty(t, h.status().Shed)
}

func TestAShedValidatorComesBackByHeartbeatAndNotByCancellation(t *testing.T) {
	h := awaitingReadiness(t, newSet, shedSoon)
	h.down["old4"] = true
	h.blocks(14)
	h.do(&types.MsgCancel{Authority: governance})
	h.blocks(5)
	h.requireActive(powers{"old1": 30, "old2": 25, "old3": 25})

	delete(h.down, "old4")
	h.beating["old4"] = true
	h.block()
	h.requireActive(oldSet)
	require.Equal(t, 1, h.countEvents("changeover.v1.EventShed"))
	require.Equal(t, 1, h.countEvents("changeover.v1.EventReinstated"))
}

func TestThoseWhoSignTheHandoffShareTheBonus(t *testing.T) {
	for name, c := range map[string]struct{ promised, paid int64 }{
		"in full":                {promised: 800, paid: 800},
		"as far as the pool has": {promised: 1e9, paid: 1600},
	} {
		t.Run(name, func(t *testing.T) {
			h := newChain(t, oldSet).connectProvider()
			h.do(distrtypes.NewMsgFundCommunityPool(sdk.NewCoins(stake(1600)), account("user").String()))
			msg := plan(t, terms("0"), types.Rules{})
			msg.Plan.HandoffBonus = sdk.NewCoins(stake(c.promised))
			h.do(msg)
			h.proveSet("0", newSet)
			h.startBeating(newSet)
			h.until(types.PhaseCommitted)
			h.block() // L

			h.down["old4"] = true
			signer, leaver := h.rewards("old1"), h.rewards("old4")
			h.block()
			inLark := func(amount math.LegacyDec) float64 { return amount.MustFloat64() / 1e6 }
			require.InDelta(t, c.paid*30/80, inLark(h.rewards("old1").Sub(signer)), 1)
			require.InDelta(t, 0, inLark(h.rewards("old4").Sub(leaver)), 1)
		})
	}
}

func TestOldValidatorsArePaidInFullForL(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseCommitted)
	earnings := func() float64 {
		before := h.rewards("old1")
		h.block()
		return h.rewards("old1").Sub(before).MustFloat64()
	}
	forH, forL := earnings(), earnings()
	require.InEpsilon(t, forH, forL, 0.001)
}

// Governance ends a block before staking does, so staking still lists the leaver, with no power.
func TestAValidatorWhoLeavesAsThePlanPassesCannotTurnSheddingOff(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	h.do(stakingtypes.NewMsgUndelegate(account("old4").String(), operator("old4").String(), stake(20)))
	h.do(plan(t, terms("0"), types.Rules{}))
	h.block()
	require.EqualValues(t, 100/3, h.status().Changeover.ShedAllowance)
}
