//go:build e2e

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// Each of four machines has a quarter of every set. A fifth, the first, has the rest.
const spreadOut = `
chain = { validators = 4, power = "equal", accounts = 1000, state = "2MB", block_time = "500ms" }
hub = { validators = 4, power = "equal", churn = "0s" }
plan.patience = "3s"
links = { chains = 1, validators = 4, ordered = 0, watchers = 2 }
load = { rate = 20, before = "5s", after = "15s" }
faults = [{ at = "handoff+2blocks", do = "leave", who = "old:all" }]
`

func TestARunOnManyMachinesOutlivesOne(t *testing.T) {
	t.Parallel()
	var list strings.Builder
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250))
	for i := range 5 {
		fmt.Fprintf(&list, "\nm%d %s.%d 4 16 24", i, subnet, i+1)
	}
	list.WriteString(" late")
	if probe, err := net.Listen("tcp", subnet+".1:0"); err != nil {
		t.Skip("this system has only one loopback address:", err)
	} else {
		require.NoError(t, probe.Close())
	}
	hostsFile, file, out := scenarioFile(t, list.String()), scenarioFile(t, spreadOut), outDir(t)
	machines := map[string]*exec.Cmd{}
	start := func(i int) {
		name := "m" + strconv.Itoa(i)
		machines[name] = tool(t, "rehearse", file, "--out", filepath.Join(out, name), "--hosts", hostsFile, "--host", name)
		require.NoError(t, machines[name].Start())
	}
	first := filepath.Join(out, "m0")
	awaitSaying := func(words string) {
		require.Eventually(t, func() bool {
			said, _ := os.ReadFile(filepath.Join(first, "logs", "run.log"))
			return strings.Contains(string(said), words) || strings.Contains(string(said), "has failed")
		}, 10*time.Minute, 100*time.Millisecond)
	}
	for i := 3; i >= 0; i-- { // the first is the last to start, but for the late one
		start(i)
	}
	awaitSaying("chains founded: still waiting for m4")
	start(4)
	awaitSaying("approved the plan")

	hosts, err := layout.ParseHosts(list.String())
	require.NoError(t, err)
	s, err := scenario.Parse(spreadOut)
	require.NoError(t, err)
	victim := layout.New(s, hosts...).Process("hub2")
	require.NoError(t, machines[victim.Host.Name].Process.Kill())
	for name, machine := range machines {
		require.Equal(t, name == victim.Host.Name, machine.Wait() != nil, name)
	}
	_, err = net.Dial("tcp", victim.RPC)
	require.Error(t, err, "the lost machine left a node running")

	run, err := history.Load(record.Dir(first))
	require.NoError(t, err)
	require.Equal(t, record.Switched, run.Outcome())
	require.Len(t, run.Faults, 2)
	left, lost := run.Faults[0], run.Faults[1]
	require.Equal(t, "machine:"+victim.Host.Name, lost.Who)
	require.True(t, slices.ContainsFunc(run.Usage, func(e record.Entry) bool { return e.Node == victim.Name }), "what it recorded went with it")
	require.Len(t, left.Nodes, 4)
	for _, node := range left.Nodes {
		statuses := run.Statuses[node]
		require.Less(t, statuses[len(statuses)-1].Status.Height, run.Main.TipAt(run.End()), "%s never left", node)
	}
}
