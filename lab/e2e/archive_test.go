//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// No courier helps, so each relayer must find its own path of headers, and the packets that it
// missed, on nodes that joined from a snapshot and have since pruned the handoff.
const lateBisectors = `
chain = { state = "1MB", block_time = "100ms", keep_blocks = 50, archive = %t }
hub = { validators = 4, churn = "0s" }
links = { chains = 2, ordered = 1, packet_timeout = "30m" }
couriers = { count = 1, links = false }
relayers = [{ count = 2, style = "bisect", links = 1, behind = 400 }]
load = { rate = 10, cross_chain = 0.5, before = "5s", after = "5s" }
faults = [{ at = "handoff+2blocks", do = "leave", who = "old:all" }]
`

func TestLateLinksNeedTheArchive(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, archive bool) result {
		r := rehearse(t, scenarioFile(t, fmt.Sprintf(lateBisectors, archive)))
		require.Equal(t, "switched", r.Outcome)
		require.GreaterOrEqual(t, r.Links.MaxLagBlocks, int64(400))
		return r
	}
	t.Run("they follow with it", func(t *testing.T) {
		t.Parallel()
		r := run(t, true)
		require.Zero(t, r.Exit)
		require.Equal(t, 2, r.Links.Following)
		require.Zero(t, r.Packets.Pending)
	})
	t.Run("they break without it", func(t *testing.T) {
		t.Parallel()
		r := run(t, false)
		require.Equal(t, 1, r.Exit)
		require.Zero(t, r.Links.Following)
		require.Positive(t, r.Packets.Pending)
	})
}
