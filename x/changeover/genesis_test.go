package changeover_test

import (
	"encoding/json"
	"testing"

	"cosmossdk.io/log"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"

	"changeover/larkspur"
	"changeover/x/changeover/types"
)

func TestAChainExportedInAnyPhaseGoesOnToChangeHands(t *testing.T) {
	for _, phase := range []types.Phase{types.PhaseLinked, types.PhaseArmed, types.PhaseCommitted, types.PhaseSwitched} {
		t.Run(phase.String(), func(t *testing.T) {
			h := linked(t, newSet, types.Rules{})
			h.update(powers{"new4": 11})
			h.block()
			h.startBeating(newSet)
			h.until(phase)
			h.restartFromExport()

			h.startBeating(newSet)
			h.until(types.PhaseSwitched)
			h.blocks(3)
			h.requireSeated(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
			h.update(powers{"new3": 0})
			h.block()
			h.requireSeated(powers{"new1": 40, "new2": 30, "new4": 11})
		})
	}
}

func (h *hubStore) restartFromExport() {
	exported, err := larkspur.Export(log.NewNopLogger(), h.db, simtestutil.EmptyAppOptions{}, -1, nil)
	require.NoError(h, err)
	var sections map[string]json.RawMessage
	require.NoError(h, json.Unmarshal(exported.AppState, &sections))
	require.NoError(h, larkspur.Basics().ValidateGenesis(h.app.Codec, h.app.TxConfig, sections))

	seated := h.sets[h.height+2]
	require.Len(h, exported.Validators, seated.Size())
	h.chain = startChain(h.TB, exported.AppState, exported.ConsensusParams, exported.Height, h.now)
	require.Equal(h, seated.Hash(), h.sets[exported.Height].Hash())
	h.block()
}
