//go:build e2e

package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/report"
)

const ownChain = `
chain = { validators = 2, accounts = 200, block_time = "250ms" }
hub = { validators = 2, churn = "0s", epoch = 2 }
links.chains = 0
couriers.count = 1

[load]
rate = 10
before = "2s"
after = "3s"

[[load.messages]]
share = 0.5
json = '''{"@type": "/cosmos.distribution.v1beta1.MsgSetWithdrawAddress", "delegator_address": "{sender}", "withdraw_address": "{recipient}"}'''
`

func TestATeamRehearsesItsOwnDaemonAndThenItsOwnState(t *testing.T) {
	t.Parallel()
	daemon, file := filepath.Join(binDir, "adopter", "after"), scenarioFile(t, ownChain)
	passes := func(args ...string) (out string, r report.Report) {
		out = outDir(t)
		require.Zero(t, exitCode(t, tool(t, append([]string{"rehearse", file, "--out", out, "--daemon", daemon}, args...)...)))
		text, err := os.ReadFile(filepath.Join(out, "report.json"))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &r))
		require.Positive(t, r.Payments.Saved)
		require.Zero(t, r.Payments.Failed)
		require.Positive(t, r.Audit.Checked.Replayed)
		return out, r
	}
	original, fresh := passes()
	require.Contains(t, strings.Join(fresh.Daemon.Adapted, " "), "built without the fast node")

	// The same seed, on the data that the first run left: the hub's validators hold that chain now.
	home := filepath.Join(original, "homes", "new0")
	key, err := os.ReadFile(filepath.Join(home, "config", "priv_validator_key.json"))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(home, "old"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, "old", "spare.json"), key, 0o600))
	before := fingerprint(t, home)

	refused(t, "another version", file, "--daemon", filepath.Join(binDir, "larkspurd"), "--state", home)
	require.Equal(t, 2, exitCode(t, tool(t, "rehearse", file, "--out", filepath.Join(home, "out"), "--daemon", daemon, "--state", home)))
	forked, r := passes("--state", home)
	require.Equal(t, before, fingerprint(t, home), "the real node's home was written to")
	require.Greater(t, *r.HandoffHeight, r.Daemon.ForkHeight)
	require.Greater(t, r.Daemon.ForkHeight, *fresh.HandoffHeight)

	was, err := record.ReadManifest(record.Dir(original))
	require.NoError(t, err)
	is, err := record.ReadManifest(record.Dir(forked))
	require.NoError(t, err)
	require.NotEqual(t, was.Chain.ID, is.Chain.ID)
	for i, node := range is.Nodes {
		require.NotEqual(t, was.Nodes[i].PubKey, node.PubKey, node.Name)
	}
	eachFile(t, forked, func(path string, _ fs.FileInfo, content []byte) {
		require.False(t, bytes.Contains(content, key), "the real node's key is in %s", path)
	})
	require.Zero(t, exitCode(t, tool(t, "audit", forked)))
}

func TestADaemonThatCannotBeRehearsedIsRefused(t *testing.T) {
	t.Parallel()
	daemon, file := filepath.Join(binDir, "adopter", "after"), scenarioFile(t, ownChain)
	refused(t, "built without changeover", file, "--daemon", filepath.Join(binDir, "adopter", "before"))
	refused(t, "no x/mint", file, "--daemon", daemon, "--set", "chain.inflation=5%")
	refused(t, "unable to resolve", file, "--daemon", daemon, "--set", `load.messages[1].json={"@type":"/no.such.Msg"}`)
	refused(t, "name a node's home", file, "--daemon", daemon, "--state", t.TempDir())
}

// refused requires exit 2 with a reason, and nothing left behind.
func refused(t *testing.T, reason, file string, args ...string) {
	t.Helper()
	out := t.TempDir()
	run := tool(t, append([]string{"rehearse", file, "--out", out}, args...)...)
	var said strings.Builder
	run.Stderr = &said
	require.Equal(t, 2, exitCode(t, run), said.String())
	require.Contains(t, said.String(), reason)
	left, err := os.ReadDir(out)
	require.NoError(t, err)
	require.Empty(t, left)
}

// fingerprint changes if anything under dir is made, removed or written, even with what it had.
func fingerprint(t *testing.T, dir string) (entries []string) {
	t.Helper()
	eachFile(t, dir, func(path string, info fs.FileInfo, content []byte) {
		entries = append(entries, fmt.Sprintf("%s %s %s %x", path, info.Mode(), info.ModTime(), sha256.Sum256(content)))
	})
	return entries
}

func eachFile(t *testing.T, dir string, do func(path string, info fs.FileInfo, content []byte)) {
	t.Helper()
	require.NoError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		}
		do(path, info, content)
		return err
	}))
}
