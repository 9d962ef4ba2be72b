//go:build e2e

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheChainFollowsAStockChainAndComesBack(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, `
		chain = { validators = 1, accounts = 500, state = "1MB", block_time = "500ms" }
		hub = { power = [600, 300, 100], churn = "4s" }
		plan.route = ["follow", "staking"]
		follow = { power_cap = "1/2", delay = "2s", step = "2s" }
		links.chains = 0
		load = { rate = 10, before = "10s", after = "3s" }`))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
}
