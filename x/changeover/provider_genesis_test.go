package changeover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAChainExportedInAnyPhaseGoesOnToChangeHands(t *testing.T) {
	for _, phase := range []types.Phase{types.PhaseAwaitingReadiness, types.PhaseArmed, types.PhaseCommitted, types.PhaseSwitched} {
		t.Run(phase.String(), func(t *testing.T) {
			h := awaitingReadiness(t, newSet, types.Rules{})
			h.update(powers{"new4": 11})
			h.block()
			h.startBeating(newSet)
			h.until(phase)
			h.restartFromExport()

			h.startBeating(newSet)
			h.until(types.PhaseSwitched)
			h.blocks(3)
			h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
			h.update(powers{"new3": 0})
			h.block()
			h.requireActive(powers{"new1": 40, "new2": 30, "new4": 11})
		})
	}
}

func TestAnExportJustAfterAnUpdateStartsOnTheSetThatItsHeaderNames(t *testing.T) {
	h := switched(t, newSet)
	h.update(powers{"new1": 0, "new2": 0})
	h.block()
	h.restartFromExport()
	h.requireSet(h.height, newSet)
	h.requireActive(powers{"new3": 20, "new4": 10})
}

// The SDK's export keeps the first genesis_time, and CometBFT gives a chain's first block that time.
func TestNoWaitIsCountedFromAnExportsOldGenesisTime(t *testing.T) {
	restart := func(h *providerStore) {
		present := h.now
		h.now = present.Add(-2 * unbonding)
		h.restartFromExport()
		h.now = present
	}
	atL := func(t *testing.T) *providerStore {
		h := awaitingReadiness(t, newSet, types.Rules{})
		h.startBeating(newSet)
		h.until(types.PhaseCommitted)
		clear(h.beating)
		h.block()
		return h
	}
	t.Run("the old stake's liability", func(t *testing.T) {
		h := atL(t)
		restart(h)
		h.blocks(3)
		require.Equal(t, types.PhaseSwitched, h.phase())
		require.WithinDuration(t, h.now, h.status().Changeover.SwitchTime, 3*time.Second)
	})
	t.Run("a late validator's grace", func(t *testing.T) {
		h := awaitingReadiness(t, newSet, types.Rules{Patience: 1})
		h.down["new4"] = true
		h.startBeating(powers{"new1": 40, "new2": 30, "new3": 20})
		h.until(types.PhaseCommitted)
		clear(h.beating)
		h.block() // L
		restart(h)
		h.blocks(3)
		require.Len(t, h.status().Changeover.LateValidators, 1)
	})
	t.Run("the time to pay a provider", func(t *testing.T) {
		h := switched(t, newSet)
		h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
		h.startBeating(oldSet)
		h.until(types.PhaseCommitted)
		clear(h.beating)
		h.block() // L
		restart(h)
		h.block()
		require.WithinDuration(t, h.now, h.record().Record.Offboarding.Began.Time, 3*time.Second)
	})
	t.Run("a hold", func(t *testing.T) {
		h := atL(t)
		h.update(powers{"ghost": 1000})
		h.block()
		restart(h)
		h.blocks(3)
		h.requireActive(newSet)
	})
}
