//go:build e2e

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two nodes of each kind. Three equal newcomers need the counterweight.
func TestALinkWithNoCourierSkipsTheHandoffInAnOverlap(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, `
		chain = { validators = 3, power = "equal", accounts = 1000, state = "1MB", block_time = "500ms", node = "all" }
		hub = { validators = 3, power = "equal" }
		plan = { route = ["list"], overlap = "1h" }
		links = { chains = 1, trust_level = "2/3" }
		couriers.count = 0
		relayers = [{ count = 1, style = "skip" }]
		load = { rate = 10, before = "3s", after = "10s" }`))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.True(t, r.Audit.Passed)
	require.Equal(t, 1, r.Links.Following)
	require.Equal(t, r.Payments.Offered, r.Payments.Saved)
}
