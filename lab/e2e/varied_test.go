//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/report"
)

// variedScenario has both kinds of node in both sets.
const variedScenario = `
seed = %d
chain = { validators = 2, state = "2MB", block_time = "500ms", node = "mixed" }
hub.validators = 2
links.chains = 1
load = { rate = 50, varied = true, fixed = 0.05, before = "5s", after = "10s" }
`

func TestAVariedLoadIsAuditedAndTraced(t *testing.T) {
	t.Parallel()
	const seed = 3
	r := rehearse(t, scenarioFile(t, fmt.Sprintf(variedScenario, seed)))
	require.Zero(t, r.Exit)
	require.Positive(t, r.Audit.Checked.Replayed)
	require.Equal(t, r.Payments.Offered, r.Payments.Saved)

	run, err := history.Load(record.Dir(r.Dir))
	require.NoError(t, err)
	proven := func(key history.Key) string {
		answer := run.Main.LastProven(key)
		require.NotNil(t, answer)
		return string(answer.Response.Value)
	}
	newcomer := varied.Newcomer(seed, 0)
	require.NotEmpty(t, proven(history.BalanceKey(newcomer, run.Main.Denom))+proven(history.BalanceKey(newcomer, varied.Denom)))
	require.NotEmpty(t, proven(history.SupplyKey(varied.Denom)))

	var figures report.Report
	text, err := os.ReadFile(filepath.Join(r.Dir, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &figures))
	require.Len(t, figures.Machines, 1)
	require.Positive(t, figures.Activity.Validating.Threads.Computing)
	require.Equal(t, 2, figures.Legs[0].Phases[0].Nodes)
	for _, stage := range []string{"proposal", "propagation", "prevote", "precommit", "execution"} {
		require.Positive(t, figures.Stages.Typical[stage], stage)
	}
	require.Less(t, figures.Stages.Typical["untraced"], figures.Stages.Typical["all"]/20)
}
