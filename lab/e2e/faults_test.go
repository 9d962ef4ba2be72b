//go:build e2e && slow

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Between them these scenarios use every trigger and every kind of selector and target.
func TestThePromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	// What some log must say, to show that the faults were felt.
	for name, symptoms := range map[string][]string{
		"cancelled":              {"asking peers what this key has signed"},
		"latecomers":             {"asking peers what this key has signed"},
		"old-backups":            {"this key signed at"},
		"lost-witness":           {"this key signed at"},
		"all-restored":           {"this key signed at"},
		"every-road":             {"verified new evidence of byzantine behavior"},
		"sleeping-couriers":      {"This validator may leave"},
		"disks":                  {"this key signed at", "data is damaged"},
		"rough-joining":          {"A peer has lied", "data is damaged"},
		"evidence-twice":         {"verified new evidence of byzantine behavior", "Replay last block using real app"},
		"second-thoughts":        {"fault ends: replan"},
		"delegating-to-the-dead": {"fault ends: delegate old:rank:8..10 at planned+55s [old0 old1 old2]"},
		"queue-at-the-gate":      {"100% ready: transactions are queueing"},
		"neighbours":             nil, // or else the gate stays shut
		"passed-over":            nil,
		"overlap":                {"verified new evidence of byzantine behavior", "validator slashed by slash factor"},
		"overlaps":               {"the overlap has ended"},
		"jailed":                 nil, // or else the old set stalls
		"stale-set":              nil,
		"orphans":                nil,
		"strangers":              {"Stopping peer for error"},
		"strangers-full-volume":  {"Stopping peer for error"},
		"stock-sentries":         {"Imported a verified snapshot"},
		"seeds":                  {"Falling back to seeds"},
		"seeds-cut-off":          {"Falling back to seeds"},
		"misbehaviour":           {"verified new evidence of byzantine behavior"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, filepath.Join("..", "scenarios", name+".toml"))
			require.Zero(t, r.Exit)
			for _, symptom := range symptoms {
				require.True(t, someLogSays(t, r.Dir, symptom), symptom)
			}
		})
	}
}

func TestEveryKindOfNodeComesBackFromAFaultInItsCommit(t *testing.T) {
	t.Parallel()
	r := rehearse(t, "../scenarios/crashes.toml")
	require.Zero(t, r.Exit)
	require.Positive(t, r.Payments.Fixed.Sent)
	// CometBFT says this only if it starts with a block in its store that the application lacks.
	for _, node := range []string{"old0", "stock0", "new0", "new4", "link0-0"} {
		log, err := os.ReadFile(filepath.Join(r.Dir, "logs", node+".log"))
		require.NoError(t, err)
		require.True(t, bytes.Contains(log, []byte("Replay last block using real app")), node)
	}
}

func TestThereAndBack(t *testing.T) {
	t.Parallel()
	r := rehearse(t, "../scenarios/there-and-back.toml")
	require.Zero(t, r.Exit)
	require.Zero(t, r.Payments.Refused)
	require.Equal(t, r.Links.Total, r.Links.Following)
}

func TestAFaultThatNeverComesDueFailsTheRun(t *testing.T) {
	t.Parallel()
	r := rehearse(t, scenarioFile(t, `
		chain = { validators = 1, state = "1MB", accounts = 100 }
		links.chains = 0
		load = { rate = 5, before = "1s", after = "1s" }
		expect.outcome = "waiting"
		faults = [{ at = "planned", do = "leave", who = "new:all" }, { at = "planned", do = "cancel" }, { at = "handoff", do = "kill", who = "old:1" }]`))
	require.Equal(t, 1, r.Exit)
	require.Equal(t, "waiting", r.Outcome)
	report, err := os.ReadFile(filepath.Join(r.Dir, "report.json"))
	require.NoError(t, err)
	require.Contains(t, string(report), "never came due")
}

func someLogSays(t *testing.T, dir, text string) bool {
	t.Helper()
	logs, err := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	require.NoError(t, err)
	return slices.ContainsFunc(logs, func(path string) bool {
		log, err := os.ReadFile(path)
		return err == nil && bytes.Contains(log, []byte(text))
	})
}
