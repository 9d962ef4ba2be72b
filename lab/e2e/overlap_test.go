//go:build e2e

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The relayer sleeps through L, which it might otherwise hit by luck. There are two nodes of each kind.
// Three equal newcomers need the counterweight. At this trust level a starved old validator holds nothing up.
func TestALinkWithNoCourierSkipsTheHandoffInAnOverlap(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, `
		chain = { validators = 3, power = "equal", accounts = 1000, state = "1MB", block_time = "500ms", node = "all" }
		hub = { validators = 3, power = "equal" }
		plan = { route = ["list"], overlap = "1h" }
		links = { chains = 1, trust_level = "1/3" }
		couriers.count = 0
		relayers = [{ count = 1, style = "skip", links = 1, behind = 5 }]
		load = { rate = 10, before = "3s", after = "10s" }`))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.True(t, r.Audit.Passed)
	require.Equal(t, 1, r.Links.Following)
	require.Equal(t, r.Payments.Offered, r.Payments.Saved)
}

// The chain is small, since its blocks are the whole cost. It slows down before the relayer wakes, so that
// the old validator is at the tip by then, however far it has trailed on a busy host.
func TestARelayerThatWakes5000BlocksLateSkipsTheHandoffInAnOverlap(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, `
		limit = "30m"
		chain = { validators = 1, accounts = 1000, state = "1MB", block_time = "20ms" }
		hub = { validators = 2, power = "equal", churn = "0s" }
		plan = { route = ["list"], overlap = "1h" }
		links = { chains = 1, ordered = 0, trust_level = "2/3", packet_timeout = "1h" }
		couriers.count = 0
		relayers = [{ count = 1, style = "skip", behind = 5000 }]
		load = { rate = 2, before = "3s", after = "3s" }
		faults = [{ at = "handoff+4900blocks", do = "slow", who = "new:all", amount = "50ms" }]`))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.GreaterOrEqual(t, r.Links.MaxLagBlocks, int64(5000))
	require.Equal(t, 1, r.Links.Following)
	require.Zero(t, r.Packets.Pending)
}
