package changeover_test

import (
	"testing"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"changeover/x/changeover/types"
)

// shedding is a chain with a pending plan that has shed one validator.
func shedding(t *testing.T, old powers, dead string) *hubStore {
	h := newChain(t, old).connectHub()
	slashing, err := h.app.SlashingKeeper.GetParams(h.state())
	require.NoError(t, err)
	slashing.SignedBlocksWindow = 10_000 // as on real chains, so that jail does not come to the rescue
	require.NoError(t, h.app.SlashingKeeper.SetParams(h.state(), slashing))
	h.do(plan(t, terms("0"), types.Rules{}))
	h.block()
	h.down[dead] = true
	h.blocks(14)
	require.Equal(t, []string{consAddress(dead).String()}, h.status().Shed)
	return h
}

func (c *chain) delegate(to string, power int64) {
	c.send(stakingtypes.NewMsgDelegate(account("user").String(), operator(to).String(), stake(power)))
}

func (c *chain) replan() {
	c.do(&types.MsgCancel{Authority: governance})
	c.do(plan(c, terms("0"), types.Rules{}))
}

func (c *chain) isSeated(name string) bool {
	return c.sets[c.height+2].HasAddress(consAddress(name))
}

func TestOnlyAHeartbeatSeatsAShedValidatorAgain(t *testing.T) {
	// swap hands the chain to a source that offers old1 too.
	swap := func(h *hubStore, terms types.Terms, ready powers) {
		h.do(&types.MsgCancel{Authority: governance})
		h.do(plan(h, terms, types.Rules{Patience: 1}))
		h.startBeating(ready)
		h.until(types.PhaseSwitched)
	}
	living := powers{"old2": 25, "old3": 25, "old4": 20}
	for name, disturb := range map[string]func(*hubStore){
		"a plan made again": func(h *hubStore) { h.replan() },
		"a plan that sheds nobody": func(h *hubStore) {
			h.do(&types.MsgCancel{Authority: governance})
			h.do(plan(h, terms("0"), types.Rules{ShedCap: types.Fraction{Denominator: 1}}))
		},
		"a delegation": func(h *hubStore) { h.delegate("old1", 4) },
		"a delegation after a cancellation": func(h *hubStore) {
			h.do(&types.MsgCancel{Authority: governance})
			h.delegate("old1", 600)
		},
		"a time out of the staking set": func(h *hubStore) {
			require.NoError(h, h.app.StakingKeeper.Jail(h.state(), consAddress("old1")))
			h.blocks(3)
			require.NoError(h, h.app.StakingKeeper.Unjail(h.state(), consAddress("old1")))
		},
		"an export":         func(h *hubStore) { h.restartFromExport() },
		"a swap to staking": func(h *hubStore) { swap(h, &types.StakingTerms{}, living) },
		"a swap to a list":  func(h *hubStore) { swap(h, listOf(oldSet), living) },
		"a swap to a hub": func(h *hubStore) {
			h.linkUp("0", oldSet)
			swap(h, terms("0"), living)
		},
		"an update from a hub": func(h *hubStore) {
			h.linkUp("0", newSet)
			h.complete(newSet)
			h.update(powers{"old1": 1})
		},
		"a swap away and back": func(h *hubStore) {
			h.linkUp("0", newSet)
			h.complete(newSet)
			h.do(plan(h, &types.StakingTerms{}, types.Rules{Patience: 1}))
			h.startBeating(living)
			h.until(types.PhaseCommitted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := shedding(t, oldSet, "old1")
			shedFrom := h.height + 2
			disturb(h)
			h.blocks(5)
			for height, set := range h.sets {
				require.False(t, height >= shedFrom && set.HasAddress(consAddress("old1")), "seated at %d", height)
			}
			require.Equal(t, []string{consAddress("old1").String()}, h.status().Shed)

			delete(h.down, "old1")
			h.beating["old1"] = true
			h.block()
			require.True(t, h.isSeated("old1"))
			require.Empty(t, h.status().Shed)
		})
	}
}

func TestPlanningAgainDoesNotAddToWhatMayBeShed(t *testing.T) {
	h := shedding(t, oldSet, "old1")
	h.down["old4"] = true
	for range 2 {
		h.replan()
		h.blocks(14)
		require.EqualValues(t, 100/3, h.status().Changeover.ShedAllowance)
		h.requireSeated(powers{"old2": 25, "old3": 25, "old4": 20})
	}
}

// With 30 shed, and 20 of the other 70 dead, 5 more behind the dead one would stall the chain.
func TestADelegationToASilentValidatorIsHeldWhileOthersAreShed(t *testing.T) {
	h := shedding(t, oldSet, "old1")
	h.do(&types.MsgCancel{Authority: governance})
	h.down["old4"] = true
	h.blocks(3)
	h.delegate("old4", 5)
	h.blocks(5)
	h.requireSeated(powers{"old2": 25, "old3": 25, "old4": 20})

	delete(h.down, "old4")
	h.blocks(2)
	h.requireSeated(powers{"old2": 25, "old3": 25, "old4": 25})
}
