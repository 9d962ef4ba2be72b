//go:build e2e && slow

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
)

// Once the wiped validator has had its time, the chain cannot go on without its vote.
const wholeDisk = `
chain = { validators = 4, power = "equal", state = "2MB" }
hub = { validators = 4, power = "equal", churn = "0s" }
links.chains = 1
load = { rate = 20, fixed = 0.1, before = "5s", after = "75s" }
faults = [
  { at = "handoff+2blocks", do = "leave", who = "old:all" },
  { at = "handoff+5s", do = "wipe", who = "new:rank:4..4", for = "8s" },
  { at = "handoff+60s", do = "kill", who = "new:rank:1..1" },
]
`

// A wipe leaves the config folder, where a node also keeps its last signatures. Here only what an operator would put back is left.
func TestAValidatorComesBackFromAFaultThatTakesItsWholeDisk(t *testing.T) {
	t.Parallel()
	out := outDir(t)
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	removed := make([]int, 4)
	for i, node := range []string{"new0", "new1", "new2", "new3"} {
		watching.Go(func() { removed[i] = finishTheWipe(ctx, filepath.Join(out, "homes", node)) })
	}
	exit := exitCode(t, tool(t, "rehearse", scenarioFile(t, wholeDisk), "--out", out))
	stop()
	watching.Wait()
	require.Positive(t, slices.Max(removed), "no file of the node's own was taken")
	require.Zero(t, exit)
}

// finishTheWipe waits until a validator that has signed loses its data, and returns how many files it then took from config.
func finishTheWipe(ctx context.Context, home string) (removed int) {
	has := func(path string) bool { _, err := os.Stat(filepath.Join(home, path)); return err == nil }
	for !has("config/last_signatures.json") || has("data/priv_validator_state.json") {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return 0
		}
	}
	operators := []string{"app.toml", "config.toml", "genesis.json", "node_key.json", "priv_validator_key.json"}
	files, _ := os.ReadDir(filepath.Join(home, "config"))
	for _, file := range files {
		if !slices.Contains(operators, file.Name()) && os.RemoveAll(filepath.Join(home, "config", file.Name())) == nil {
			removed++
		}
	}
	return removed
}

// One new validator is dead, so the chain stalls until the one that has a new disk votes.
const newDiskInAStall = `
chain = { validators = 4, power = "equal", state = "2MB" }
hub = { validators = 4, power = "equal", churn = "0s" }
links.chains = 1
load = { rate = 20, fixed = 0.1, before = "5s", after = "75s" }
faults = [
  { at = "handoff+2blocks", do = "leave", who = "old:all" },
  { at = "handoff+10s", do = "kill", who = "new:rank:1..1" },
  { at = "handoff+15s", do = "wipe", whole = true, who = "new:rank:4..4", for = "3s" },
]
`

func TestAValidatorThatTakesItsKeyOnANewDiskEndsAStall(t *testing.T) {
	t.Parallel()
	require.Zero(t, exitCode(t, tool(t, "rehearse", scenarioFile(t, newDiskInAStall), "--out", outDir(t))))
}
