//go:build e2e

package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// The relayer stops delivering before any new node exists, and sleeps until long after the old set has gone.
// No courier helps it.
const lateV2Relayer = `
chain = { state = "1MB", block_time = "100ms", keep_blocks = 50, node = "mixed" }
hub = { validators = 4, churn = "0s" }
links = { chains = 1, ordered = 0, v2 = 1, packet_timeout = "30m" }
couriers = { count = 1, links = false }
relayers = [{ count = 1, style = "bisect", links = 1, behind = 300 }]
load = { rate = 20, cross_chain = 0.8, before = "8s", after = "3s" }
faults = [
  { at = "start+4s", do = "drop", who = "relayer:all", for = "20s" },
  { at = "handoff+2blocks", do = "leave", who = "old:all" },
]
`

func TestAV2PacketOutlivesTheNodesThatSawItSent(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, lateV2Relayer))
	require.Zero(t, r.Exit) // among much else, blocks really were pruned
	require.Equal(t, r.Packets.Sent, r.Packets.Received)
	require.Positive(t, r.Links.V2Packets)

	run, err := history.Load(filepath.Join(r.Dir, "record"))
	require.NoError(t, err)
	joined, prunedBy := run.Marked(record.PlanApproved), run.Main.SeenAt(r.HandoffHeight+200)
	require.True(t, slices.ContainsFunc(run.Packets, func(p *history.Packet) bool {
		return p.From == run.Main && p.Sent.IsV2 && p.Sent.Block.Seen.Before(joined) && history.FirstSeen(p.Receipts).After(prunedBy)
	}), "no packet from before the new nodes joined was left for them")
}
