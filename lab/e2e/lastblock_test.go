//go:build e2e && slow

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The old set signs L while nobody else can hear it, and is killed for good as soon as it has committed it.
func TestNoFaultAsTheOldSetCommitsItsLastBlockEndsTheChain(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"cut off": `{ at = "handoff-1blocks", do = "partition", who = "old:all", for = "6s" },`,
		"restarted while it waits": `{ at = "handoff-2blocks", do = "partition", who = "new:all", for = "35s" },
			{ at = "ready+22s", do = "kill", who = "old:all", for = "2s" },`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, scenarioFile(t, `
limit = "3m"
chain = { state = "1MB", accounts = 100, block_time = "1s" }
hub = { validators = 4, churn = "0s" }
links.chains = 0
load = { rate = 10, before = "2s", after = "10s" }
faults = [
	`+faults+`
	{ at = "handoff", do = "kill", who = "old:all" },
]`))
			require.Equal(t, "switched", r.Outcome)
			require.Zero(t, r.Exit)
		})
	}
}
