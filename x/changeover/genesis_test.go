package changeover_test

import (
	"encoding/json"
	"testing"

	"cosmossdk.io/log"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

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
