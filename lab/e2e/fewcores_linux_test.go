//go:build e2e && slow

package e2e

import (
	"encoding/json"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/lab/audit"
)

// These are not parallel, so that nothing else is on their cores.

// This is the run that first showed the bug. Its cores and load are fixed, so that a mend makes it pass. So may quicker
// cores: compare the mend with its parent on one machine. That is why it is in `make links`, and must stay out of CI.
func TestStandardNodesOnFewCoresStarveNoSenderAndNoRelayer(t *testing.T) {
	const cores = 5
	require.GreaterOrEqual(t, runtime.NumCPU(), cores, "on fewer cores it would fail whatever the nodes did")
	if knownbug.OpenFor(t, "K5", onlyLate, 30*time.Minute) {
		return
	}
	requirePassed(t, rehearseOn(t, cores, "../scenarios/no-refunds.toml", "--set", "chain.node=standard", "--set", "load.rate=200"), map[string]string{
		"2.9": "no packet went from", "3.2": "by the end of the drain", "3.8": "was not received, though it had a working relayer",
		"4.1": `saved at height \d+, waited`, "4.3": "was not over", "6.9": "a courier was at work",
	})
}

func TestALateRelayerOnFewCoresSettlesAGreatBacklog(t *testing.T) {
	requirePassed(t, rehearseOn(t, 5, "../scenarios/backlog.toml"), nil)
}

func TestSentriesOnFewCoresPassOnVotesAndPaymentsAmongStrangers(t *testing.T) {
	require.Zero(t, rehearseOn(t, 4, "../scenarios/strangers.toml").Exit)
	require.Zero(t, rehearseOn(t, 4, "../scenarios/strangers-full-volume.toml").Exit)
}

func TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools(t *testing.T) {
	t.Setenv("LARKSPURD_MEMPOOL_SIZE", "600")
	require.Zero(t, rehearseOn(t, 5, "testdata/full-mempools.toml", "--set", "chain.node=standard", "--set", "load.rate=100").Exit, "the audit failed")
}

const onlyLate = "the audit failed, and only for what came late"

// requirePassed fails with onlyLate if all the evidence against a run is of the kinds that lateness has, by check. A known bug's mark holds for no other failure.
func requirePassed(t *testing.T, r result, lateness map[string]string) {
	t.Helper()
	require.Equal(t, "switched", r.Outcome)
	require.Zero(t, r.Payments.Lost, "payments were lost")
	require.Zero(t, r.Packets.Rejected, "packets were rejected")
	for _, encoded := range r.Audit.Violations {
		var violation audit.Violation
		require.NoError(t, json.Unmarshal(encoded, &violation))
		require.Contains(t, lateness, violation.Check, violation.Evidence)
		require.Regexp(t, lateness[violation.Check]+`|^and \d+ more$`, violation.Evidence)
	}
	require.Empty(t, r.Audit.Violations, onlyLate)
	require.Zero(t, r.Exit)
}

// rehearseOn keeps a whole rehearsal to so many of the cores that the test has.
func rehearseOn(t *testing.T, cores int, args ...string) result {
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
	dir := outDir(t)
	run := tool(t, append([]string{"rehearse", "--out", dir}, args...)...)
	run.Path, run.Args = taskset, append([]string{taskset, "-c", strings.Join(chosen, ",")}, run.Args...)
	return resultOf(t, run, dir)
}
