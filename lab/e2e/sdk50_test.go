//go:build e2e && slow

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWasmdOnSDK50ChangesHandsOnItsOwnStart(t *testing.T) {
	for name, scenario := range map[string]string{
		"to a list, with a link": `
			plan.route = ["list"]
			hub = { validators = 3, churn = "0s" }
			links = { chains = 1, ordered = 0 }
			faults = [{ at = "handoff+5blocks", do = "leave", who = "old:all" }]`,
		"to a chain that it follows, and back": `
			plan.route = ["follow", "staking"]
			hub = { power = [600, 300, 100], churn = "4s" }
			follow = { power_cap = "1/2", delay = "2s", step = "2s" }
			links.chains = 0`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearseWith(t, binDir, scenarioFile(t, `
				chain = { validators = 2, accounts = 200, block_time = "500ms" }
				load = { rate = 10, before = "10s", after = "10s" }`+scenario), "--daemon", filepath.Join(binDir, "sdk50", "after"))
			require.Zero(t, r.Exit)
			require.Equal(t, "switched", r.Outcome)
			require.True(t, r.Audit.Passed)
			require.Positive(t, r.Payments.Saved)
			require.Equal(t, r.Payments.Offered, r.Payments.Saved)
			require.Equal(t, r.Links.Total, r.Links.Following)
		})
	}
}
