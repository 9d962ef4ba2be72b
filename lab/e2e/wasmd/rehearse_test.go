//go:build slow

package wasmd

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/report"
)

// The chain goes to a provider, with a linked chain beside it.
const scenario = `
chain = { validators = 2, accounts = 200, block_time = "500ms" }
hub = { validators = 3, churn = "0s" }
links = { chains = 1, ordered = 0 }
couriers = { count = 1, links = true }
relayers = [{ count = 1, style = "skip", links = 1 }]

[load]
rate = 10
before = "5s"
after = "5s"
`

// calls needs a state that has the contract.
const calls = `
[[load.messages]]
share = 0.5
json = '''{"@type": "/cosmwasm.wasm.v1.MsgExecuteContract", "sender": "{sender}", "contract": %q, "msg": {"enqueue": {"value": 1}}}'''
`

func TestWasmdIsRehearsedFromAFreshGenesis(t *testing.T) {
	t.Parallel()
	rehearse(t, after, writeFile(t, scenario))
}

// rehearseItsState starts from the data of a validator that joined by the swarm.
func (s *story) rehearseItsState(t *testing.T) {
	reached := s.entry.height()
	for _, n := range s.all() {
		n.stop()
	}
	result := rehearse(t, after, writeFile(t, scenario+calls, s.queue), "--state", s.entry.config.RootDir)
	require.GreaterOrEqual(t, result.Daemon.ForkHeight, reached)
}

func rehearse(t *testing.T, daemon, file string, args ...string) (result report.Report) {
	out := t.ArtifactDir()
	run := exec.CommandContext(t.Context(), filepath.Join(binDir, "changeover"), slices.Concat([]string{"rehearse", file, "--out", out, "--daemon", daemon}, args)...)
	run.Stdout, run.Stderr = t.Output(), t.Output()
	require.NoError(t, run.Run())
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &result))
	require.NotNil(t, result.HandoffHeight)
	require.Positive(t, result.Payments.Saved)
	require.Zero(t, result.Payments.Failed)
	require.Positive(t, result.Audit.Checked.Replayed)
	return result
}
