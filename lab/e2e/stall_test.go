//go:build e2e

package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/doctor"
)

// Half of the new set dies before any counterparty has heard of the handoff. No node then calls a state the latest, and operators need the tools most.
func TestTheToolsAndACourierWorkInAStall(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, `
chain = { validators = 2, state = "1MB", block_time = "500ms" }
hub = { validators = 2, power = "equal", churn = "0s" }
plan = { route = ["list"] }
links = { chains = 1, ordered = 0 }
couriers = { count = 1 }
[[relayers]]
count = 1`)
	team := chainTeam{t, ctx, n, t.TempDir(), testport.Reserve(t)}
	team.writeCourierConfig("funded.toml", n.Layout.Role(layout.Courier)[0].AccountKey().Key)
	require.NoError(t, n.Governance.ApprovePlan(ctx, 0, ""))
	switched := team.await(func(p *overview.Picture) bool { return p.Phase == handoff.Switched && p.Height > p.Plan.Handoff+5 })
	require.Equal(t, overview.Behind, switched.Links[0].State)

	survivor := n.Layout.Process("new1")
	n.Fleet.Kill(n.Layout.Process("new0"))
	stalled := team.await(func(p *overview.Picture) bool { return p.Stalled() > 0 })
	require.Equal(t, handoff.Switched, stalled.Phase)
	require.Len(t, stalled.Signing().Validators, 2)
	_, said := team.exec(1, "larkspurd", "query", "changeover", "status", "--node", "http://"+survivor.RPC)
	require.Contains(t, said, nodestatus.MayHaveStalled(stalled.Height))
	team.exec(0, "larkspurd", "query", "changeover", "status", "--node", "http://"+survivor.RPC, "--height", strconv.FormatInt(stalled.Height, 10))

	amiss := team.doctor(1, "--config", "funded.toml", "--home", n.Fleet.Home(survivor))
	require.Equal(t, doctor.Problem, amiss["blocks"])
	require.NotContains(t, amiss, "node")
	team.run(0, "export", "--node", survivor.RPC)

	serving, stop := context.WithCancel(ctx)
	defer stop()
	page := testport.Reserve(t)
	for _, args := range [][]string{{"serve", "--listen", page}, {"courier"}} {
		cmd := exec.CommandContext(serving, filepath.Join(binDir, "changeover"), append(args, "--config", filepath.Join(team.dir, "funded.toml"))...)
		cmd.Stderr = t.Output()
		require.NoError(t, cmd.Start())
		defer func() { stop(); _ = cmd.Wait() }()
	}
	team.awaitText(page+"/view.json", "Stalled")
	delivered := team.await(func(p *overview.Picture) bool {
		return len(p.Links) == 2 && p.Links[0].State == overview.Following && p.Links[1].State == overview.Following
	})
	require.Equal(t, stalled.Height, delivered.Height)
}
