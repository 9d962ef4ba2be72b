//go:build e2e

package e2e

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/programs"
)

// contractsScenario has both kinds of node, and one that must get the code again when the old set has gone.
const contractsScenario = `
chain = { app = "wasm", node = "mixed", validators = 3, accounts = 500, state = "1MB", block_time = "500ms" }
hub.validators = 4
links.chains = 0
load = { rate = 20, before = "2s", after = "12s" }
faults = [
  { at = "handoff+1blocks", do = "leave", who = "old:all" },
  { at = "handoff+3s", do = "wipe", who = "new:rank:4..4", for = "1s" },
]
`

func TestACosmWasmChainWithAFeeMarketChangesHands(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, contractsScenario))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.Positive(t, r.Contracts.Calls)
	require.Zero(t, r.Contracts.Failed)

	run, err := history.Load(record.Dir(r.Dir))
	require.NoError(t, err)
	require.Len(t, run.Contracts, r.Contracts.Uploaded)
	planned, handoff := run.Legs[0].ApprovedHeight, r.HandoffHeight
	for _, event := range []string{"store_code", "pin_code", "execute", "feemarket"} {
		heights := heightsWith(t, r.Dir, run.Main.ID, event)
		for stage, blocks := range map[string][2]int64{"before the plan": {0, planned}, "under it": {planned, handoff}, "after the switch": {handoff, run.Main.Tip()}} {
			within := func(height int64) bool { return blocks[0] < height && height <= blocks[1] }
			require.True(t, slices.ContainsFunc(heights, within), "no %s %s, but at %v", event, stage, heights)
		}
	}
}

// heightsWith lists the blocks of a chain that had an event, or in which a transaction did.
func heightsWith(t *testing.T, out, chain, eventType string) (heights []int64) {
	for e, err := range record.Entries(record.Dir(out)) {
		require.NoError(t, err)
		if e.Block == nil || e.Chain != chain {
			continue
		}
		var block cmtproto.Block
		var results abci.ResponseFinalizeBlock
		require.NoError(t, errors.Join(block.Unmarshal(e.Block.Block), results.Unmarshal(e.Block.Results)))
		for _, tx := range results.TxResults {
			results.Events = append(results.Events, tx.Events...)
		}
		if slices.ContainsFunc(results.Events, func(event abci.Event) bool { return event.Type == eventType }) {
			heights = append(heights, block.Header.Height)
		}
	}
	return heights
}

func TestTheCosmWasmDaemonFindsItsVMBesideItself(t *testing.T) {
	bin, err := filepath.Abs(binDir)
	require.NoError(t, err)
	bin, err = filepath.EvalSymlinks(bin)
	require.NoError(t, err)
	list := exec.CommandContext(t.Context(), filepath.Join(bin, programs.WasmDaemon))
	list.Env = []string{"LD_TRACE_LOADED_OBJECTS=1"}
	libraries, err := list.Output()
	require.NoError(t, err)
	require.Contains(t, string(libraries), "=> "+filepath.Join(bin, "libwasmvm."))
}
