package layout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const large = `
chain = { validators = 80, accounts = 2_000_000, state = "500MB" }
hub.validators = 180
links = { chains = 40, validators = 12, watchers = 1000 }
couriers.count = 4
relayers = [{ count = 60, links = 2 }]
load.rate = 1500
faults = [{ do = "kill", who = "new:10%" }]
`

// fleet takes how many machines there are with each number of cores, in turn.
func fleet(t *testing.T, groups ...[2]int) []Host {
	t.Helper()
	var list strings.Builder
	for g, group := range groups {
		for i := range group[0] {
			fmt.Fprintf(&list, "m%d-%d m%[1]d-%[2]d.example %d %d 24 # a comment\n\n", g, i, group[1], 4*group[1])
		}
	}
	hosts, err := ParseHosts(list.String())
	require.NoError(t, err)
	return hosts
}

func TestALargeNetworkIsPlacedByWhatEachHostHas(t *testing.T) {
	hosts := fleet(t, [2]int{1, 8}, [2]int{260, 4}, [2]int{739, 1})
	l := lay(t, large, hosts...)
	require.NoError(t, l.Fits())
	require.Empty(t, l.Routes, "no fault needs a proxy")
	for _, host := range hosts {
		own := On(host.Name, l.Processes)
		require.LessOrEqual(t, l.Need(host.Name).Cores, host.Has.Cores, host.Name)
		require.False(t, slices.ContainsFunc(own, (*Process).IsNode) && slices.ContainsFunc(own, (*Process).IsService), host.Name)
	}
	for _, node := range l.Chain.Nodes {
		require.EqualValues(t, 4, node.Host.Has.Cores)
		require.Len(t, On(node.Host.Name, l.Processes), 1, node.Name)
	}
}

func TestTheLoadGetsTheLargeMachineAndEachSmallOneHasOnlyItsValidator(t *testing.T) {
	const small = "chain.validators = 6\nhub.validators = 8\nlinks.chains = 6\nload.rate = 3000"
	l := lay(t, small, fleet(t, [2]int{2, 8}, [2]int{14, 2})...)
	require.NoError(t, l.Fits())
	require.EqualValues(t, 8, l.Role(Load)[0].Host.Has.Cores)
	for _, node := range l.Chain.Nodes {
		require.EqualValues(t, 2, node.Host.Has.Cores)
		require.Len(t, On(node.Host.Name, l.Processes), 1, node.Name)
	}
	require.ErrorContains(t, lay(t, small, fleet(t, [2]int{16, 2})...).Fits(), "too few cores")
}

func TestAShareThatDoesNotFitIsRefused(t *testing.T) {
	require.ErrorContains(t, lay(t, large, fleet(t, [2]int{3, 1})...).Fits(), "too little memory")
	require.ErrorContains(t, lay(t, "chain.state = '50GB'", fleet(t, [2]int{20, 400})...).Fits(), "too little disk")
}

func TestPeersAreFewAndNear(t *testing.T) {
	l := lay(t, large, local)
	for _, nodes := range [][]*Process{l.Chain.Nodes, l.Role(OldNode), l.Role(NewNode), l.Hub.Nodes} {
		var peers int
		for _, node := range nodes {
			peers += len(node.Peers)
		}
		require.LessOrEqual(t, peers, 10*len(nodes))
		for _, node := range nodes {
			require.GreaterOrEqual(t, len(node.Peers), 4)
			require.LessOrEqual(t, len(node.Peers), 22)
			hops := map[*Process]int{node: 0}
			for queue := []*Process{node}; len(queue) > 0; queue = queue[1:] {
				for _, peer := range queue[0].Peers {
					if _, seen := hops[peer]; !seen && slices.Contains(nodes, peer) {
						hops[peer], queue = hops[queue[0]]+1, append(queue, peer)
					}
				}
				require.LessOrEqual(t, hops[queue[0]], 6)
			}
			require.Len(t, hops, len(nodes))
		}
	}
}

func TestHostsListenEverywhereUnlessOnLoopback(t *testing.T) {
	hosts, err := ParseHosts("a a.example 4 16 24\nb 127.0.0.2:9000 0.5 1 1")
	require.NoError(t, err)
	require.Equal(t, "0.0.0.0:7003", hosts[0].Bind(hosts[0].port(3)))
	require.Equal(t, "127.0.0.2:9003", hosts[1].Bind(hosts[1].port(3)))
	for _, bad := range []string{"", "a b 1 1", "a b 1 1 none", "a b 0 1 1", "a b 1 1 1\na c 1 1 1", "a b 1 1 1\nc b 1 1 1", "../a b 1 1 1", "a b 1 1 1 late", "a b 1 1 1\nc d 1 1 1 early"} {
		_, err := ParseHosts(bad)
		require.Error(t, err, bad)
	}
}

// Such a run was once let begin, and the machine ran out of memory.
func TestFifteenNodesWithAGigabyteEachDoNotFitInThirtyTwo(t *testing.T) {
	machine := fleet(t, [2]int{1, 8})
	machine[0].Has.DiskBytes = 1e12
	require.ErrorContains(t, lay(t, "chain = { validators = 5, state = '1GB' }\nhub.validators = 10", machine...).Fits(), "too little memory")
	require.NoError(t, lay(t, "chain = { validators = 3, state = '4GB' }\nhub.validators = 8\nload.rate = 1500", machine...).Fits())
}
