//go:build e2e

// Package e2e holds the tests that run the binaries in bin/. "make e2e" builds
// those, and runs these.
package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/scenario"
)

const binDir = "../../bin"

// outDir is a folder for a run's output, which is kept if the test fails.
func outDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "changeover-e2e-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the run's record and logs are in", dir)
			return
		}
		require.NoError(t, os.RemoveAll(dir))
	})
	return dir
}

// startNetwork brings a scenario's chains and links up, for a test that takes
// the next steps itself. The context ends if a process dies, or at the
// scenario's limit.
func startNetwork(t *testing.T, text string) (context.Context, *rehearsal.Network) {
	t.Helper()
	return startNetworkWith(t, binDir, text)
}

// startNetworkWith does so with the binaries in a folder.
func startNetworkWith(t *testing.T, bin, text string) (context.Context, *rehearsal.Network) {
	t.Helper()
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	n, err := rehearsal.Prepare(t.Context(), s, rehearsal.Options{Out: outDir(t), BinDir: bin, Progress: t.Output()})
	require.NoError(t, err)
	t.Cleanup(n.Close)
	ctx, cancel := context.WithTimeout(n.Context(), s.Limit)
	t.Cleanup(cancel)
	require.NoError(t, n.Start(ctx))
	return ctx, n
}

// tool is the command line, as a user would type it.
func tool(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), filepath.Join(binDir, "changeover"), args...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	return cmd
}

func exitCode(t *testing.T, cmd *exec.Cmd) int {
	t.Helper()
	if err := cmd.Run(); cmd.ProcessState == nil {
		require.NoError(t, err)
	}
	return cmd.ProcessState.ExitCode()
}

func scenarioFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// result is a finished rehearsal: the part of report.json that tests look at.
type result struct {
	Exit int    `json:"-"`
	Dir  string `json:"-"`

	Outcome       string
	HandoffHeight int64 `json:"handoff_height"`
	Audit         struct {
		Passed  bool
		Checked struct {
			Replayed int64 `json:"replayed_blocks"`
		}
		Violations []json.RawMessage
	}
	Payments struct {
		Offered, Saved, Refused, Lost int
		Fixed                         struct{ Sent int }
	}
	Links struct {
		Total, Following int
		MaxLagBlocks     int64    `json:"max_lag_blocks"`
		AllRecovered     *float64 `json:"all_recovered_s"`
		V2Packets        int      `json:"v2_packets"`
	}
	Contracts struct{ Uploaded, Calls, Failed int }
	Packets   struct{ Sent, Received, Refunded, Rejected, Pending, Rescued int }
}

// rehearse runs a scenario file through the command line.
func rehearse(t *testing.T, path string) result {
	t.Helper()
	return rehearseWith(t, binDir, path)
}

// rehearseWith does so with the binaries in a folder.
func rehearseWith(t *testing.T, bin, path string, flags ...string) result {
	t.Helper()
	dir := outDir(t)
	run := tool(t, append([]string{"rehearse", path, "--out", dir}, flags...)...)
	run.Path = filepath.Join(bin, "changeover")
	return resultOf(t, run, dir)
}

// resultOf runs a rehearsal that writes to dir.
func resultOf(t *testing.T, run *exec.Cmd, dir string) result {
	t.Helper()
	r := result{Dir: dir, Exit: exitCode(t, run)}
	report, err := os.ReadFile(filepath.Join(r.Dir, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(report, &r))
	return r
}
