//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"

	"example.org/changeover/lab/rehearsal/chains"
)

func TestBadInputIsRefusedBeforeAnythingStarts(t *testing.T) {
	for name, text := range map[string]string{
		"mistyped key":    "[chain]\nvalidator = 4",
		"unknown verb":    "[[faults]]\ndo = 'maim'",
		"too little disk": "[chain]\nstate = '900TB'",
	} {
		t.Run(name, func(t *testing.T) {
			out := t.TempDir()
			require.Equal(t, 2, exitCode(t, tool(t, "rehearse", scenarioFile(t, text), "--out", out)))
			left, err := os.ReadDir(out)
			require.NoError(t, err)
			require.Empty(t, left)
		})
	}
	require.Equal(t, 2, exitCode(t, tool(t, "rehearse", "../scenarios/demo.toml")), "no --out")
}

func TestARehearsalWritesOverNothingOfTheUsers(t *testing.T) {
	file := scenarioFile(t, "chain = { validators = 1, state = '1MB' }\nhub.validators = 1\nlinks.chains = 0")
	for _, name := range []string{"report.json", "report.html", "endpoints.json", "logs/run.log", "profiles/old0.pprof"} {
		out := t.TempDir()
		path := filepath.Join(out, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("the user's"), 0o600))
		exit := exitCode(t, tool(t, "rehearse", file, "--out", out))
		left, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "the user's", string(left), name)
		require.Equal(t, 2, exit, name)
	}
}

func TestKillingARehearsalLeavesNothingRunning(t *testing.T) {
	out := outDir(t)
	run := tool(t, "rehearse", scenarioFile(t, "chain = { validators = 1, state = '1MB' }\nhub.validators = 1\nlinks.chains = 0"), "--out", out)
	require.NoError(t, run.Start())
	var endpoints chains.Endpoints
	require.Eventually(t, func() bool {
		text, err := os.ReadFile(filepath.Join(out, "endpoints.json"))
		return err == nil && json.Unmarshal(text, &endpoints) == nil
	}, 10*time.Minute, 100*time.Millisecond)
	listening := func() bool {
		conn, err := net.Dial("tcp", strings.TrimPrefix(endpoints.Chains[0].RPC, "http://"))
		return err == nil && conn.Close() == nil
	}
	require.True(t, listening())

	require.NoError(t, run.Process.Kill())
	require.Error(t, run.Wait())
	require.Eventually(t, func() bool { return !listening() }, time.Minute, 10*time.Millisecond)
}

func TestTheChainChangesHands(t *testing.T) {
	t.Parallel()
	demo, err := os.ReadFile("../scenarios/demo.toml")
	require.NoError(t, err)
	require.Contains(t, string(demo), "shared = 0")
	require.Contains(t, string(demo), `route = ["list"]`)
	for name, edit := range map[string]*strings.Replacer{
		"demo":                         strings.NewReplacer(),
		"shared keys and a stock node": strings.NewReplacer(`route = ["list"]`, `route = ["hub"]`, "shared = 0", "shared = 2", "[chain]", "[chain]\nstock_nodes = 1"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, scenarioFile(t, edit.Replace(string(demo))))
			require.Zero(t, r.Exit)
			require.Equal(t, "switched", r.Outcome)
			require.True(t, r.Audit.Passed)
			require.Positive(t, r.Payments.Saved)
			require.Equal(t, r.Payments.Offered, r.Payments.Saved)
			require.Zero(t, r.Payments.Refused)
			require.Equal(t, 2, r.Links.Following)
			require.Positive(t, r.Packets.Received)
			require.Zero(t, exitCode(t, tool(t, "audit", r.Dir)), "the record alone must convince the audit")
			if name != "demo" {
				requireTheStockNodeAgrees(t, r.Dir)
			}
			requireTheReplayBites(t, r.Dir)
		})
	}
}

// requireTheStockNodeAgrees finds it at the tip. It ran every block from genesis, and CometBFT
// takes none whose header has another app hash than the node's own.
func requireTheStockNodeAgrees(t *testing.T, out string) {
	t.Helper()
	run, err := history.Load(record.Dir(out))
	require.NoError(t, err)
	require.True(t, run.AtTip("stock0", run.End()))
	log, err := os.ReadFile(filepath.Join(out, "logs", "stock0.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "Restarting", "it must not have got there by fetching the state again")
}

// requireTheReplayBites changes the record's genesis, which nothing but the replay reads.
func requireTheReplayBites(t *testing.T, out string) {
	t.Helper()
	genesis, err := record.ReadGenesis(record.Dir(out), "larkspur-1")
	require.NoError(t, err)
	richer := regexp.MustCompile(`("balance":\s*")`).ReplaceAll(genesis, []byte("${1}1"))
	require.NoError(t, record.WriteGenesis(record.Dir(out), "larkspur-1", richer))
	require.Equal(t, 1, exitCode(t, tool(t, "audit", out)))
	report, err := os.ReadFile(filepath.Join(out, "report.json"))
	require.NoError(t, err)
	require.Contains(t, string(report), "block 1: the replay gives state root")
}

func TestAProcessThatDiesEndsTheRunWithItsLog(t *testing.T) {
	ctx, n := startNetwork(t, "chain = { validators = 1, state = '1MB' }\nhub.validators = 1\nlinks.chains = 0")
	node := n.Layout.Process("hub0")
	n.Fleet.Kill(node)
	require.NoError(t, os.WriteFile(filepath.Join(n.Fleet.Home(node), "config", "genesis.json"), []byte("{"), 0o600))
	require.NoError(t, n.Fleet.Start(node))

	<-ctx.Done()
	require.ErrorContains(t, context.Cause(ctx), "hub0 died")
	require.ErrorContains(t, context.Cause(ctx), "  | ")
}
