package changeover_test

import (
	"encoding/json"
	"testing"
	"time"

	"cosmossdk.io/log"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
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

func TestAnExportAtTheSwapStillHasAHandoffBlock(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseCommitted)
	clear(h.beating)
	h.restartFromExport()
	h.until(types.PhaseSwitched)

	changeover := h.status().Changeover
	h.requireSet(changeover.HandoffHeight, oldSet)
	h.requireSet(changeover.HandoffHeight+1, newSet)
	require.Equal(t, blockHash(changeover.HandoffHeight), changeover.HandoffHash)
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

// restartFromExport checks that the new chain starts on the set that the last header names, as a light client needs.
func (h *providerStore) restartFromExport() {
	exported, err := larkspur.Plain.Export(log.NewNopLogger(), h.db, simtestutil.EmptyAppOptions{}, -1, nil)
	require.NoError(h, err)
	var sections map[string]json.RawMessage
	require.NoError(h, json.Unmarshal(exported.AppState, &sections))
	require.NoError(h, larkspur.Plain.Basics().ValidateGenesis(h.app.Codec, h.app.TxConfig, sections))

	promised, courier, down := h.sets[h.height+1], h.courier, h.down
	require.Len(h, exported.Validators, promised.Size())
	h.chain = startChain(h.TB, exported.AppState, exported.ConsensusParams, exported.Height, h.now)
	require.Equal(h, promised.Hash(), h.sets[exported.Height].Hash())
	h.courier, h.down = courier, down
	h.block()
}

// The SDK's `export --for-zero-height --jail-allowed-addrs` is how an ordinary chain restarts without validators that are
// gone for good. Its application jails them, has staking apply that, and exports, with no block between.
func TestAChainThatNeverChangedHandsRestartsOnItsStakingSet(t *testing.T) {
	c := newChain(t, oldSet)
	ctx := c.state()
	for _, gone := range []string{"old1", "old2"} {
		require.NoError(t, c.app.StakingKeeper.Jail(ctx, consAddress(gone)))
	}
	_, err := c.app.StakingKeeper.ApplyAndReturnValidatorSetUpdates(ctx)
	require.NoError(t, err)
	sections, err := c.app.Modules.ExportGenesis(ctx, c.app.Codec)
	require.NoError(t, err)
	appState, err := json.Marshal(sections)
	require.NoError(t, err)

	restarted := startChain(t, appState, ctx.ConsensusParams(), c.height+1, c.now)
	restarted.down["old1"], restarted.down["old2"] = true, true
	restarted.block()
	restarted.requireSet(restarted.height, powers{"old3": 25, "old4": 20})
}

func TestAnExportDuringAHoldTakesStakingsSetOnlyIfTheExportHasChangedIt(t *testing.T) {
	c, _ := heldThief(t)
	c.blocks(2)
	exported := func() int {
		validators, err := c.app.Changeover.GenesisValidators(c.state())
		require.NoError(t, err)
		return len(validators)
	}
	require.Equal(t, 4, exported())
	for _, gone := range []string{"thief", "ghost"} {
		require.NoError(t, c.app.StakingKeeper.Jail(c.state(), consAddress(gone)))
	}
	_, err := c.app.StakingKeeper.ApplyAndReturnValidatorSetUpdates(c.state())
	require.NoError(t, err)
	require.Equal(t, 3, exported())
}
