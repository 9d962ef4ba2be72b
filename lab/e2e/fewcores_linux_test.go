//go:build e2e && slow

package e2e

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.org/changeover/internal/knownbug"
)

// These are not parallel, so that nothing else is on their cores.

func TestStandardNodesOnFewCoresStarveNoSenderAndNoRelayer(t *testing.T) {
	if knownbug.OpenFor(t, "K5", "the audit failed", 15*time.Minute) {
		return
	}
	require.Zero(t, rehearseOn(t, 5, "../scenarios/no-refunds.toml", "--set", "chain.node=standard"), "the audit failed")
}

func TestALateRelayerOnFewCoresSettlesAGreatBacklog(t *testing.T) {
	if knownbug.OpenFor(t, "K15", "the audit failed", 15*time.Minute) {
		return
	}
	require.Zero(t, rehearseOn(t, 5, "../scenarios/backlog.toml"), "the audit failed")
}

func TestSentriesOnFewCoresPassOnVotesAndPaymentsAmongStrangers(t *testing.T) {
	require.Zero(t, rehearseOn(t, 4, "../scenarios/strangers.toml"))
	require.Zero(t, rehearseOn(t, 4, "../scenarios/strangers-full-volume.toml"))
}

func TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools(t *testing.T) {
	t.Setenv("LARKSPURD_MEMPOOL_SIZE", "600")
	require.Zero(t, rehearseOn(t, 5, "testdata/full-mempools.toml", "--set", "chain.node=standard", "--set", "load.rate=100"), "the audit failed")
}

// rehearseOn keeps a whole rehearsal to so many of the cores that the test has, and returns its exit code.
func rehearseOn(t *testing.T, cores int, args ...string) int {
	t.Helper()
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var chosen []string
	for core := 0; len(chosen) < min(cores, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			chosen = append(chosen, strconv.Itoa(core))
		}
	}
	taskset, err := exec.LookPath("taskset")
	require.NoError(t, err)
	run := tool(t, append([]string{"rehearse", "--out", outDir(t)}, args...)...)
	run.Path, run.Args = taskset, append([]string{taskset, "-c", strings.Join(chosen, ",")}, run.Args...)
	return exitCode(t, run)
}
