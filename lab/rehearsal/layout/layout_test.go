package layout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/scenario"
)

var local = Host{Name: "local", Address: "127.0.0.1", FirstPort: 10000}

func lay(t *testing.T, text string, hosts ...Host) *Layout {
	t.Helper()
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	return New(s, hosts...)
}

func TestTheSmallestOfEachSetShareANode(t *testing.T) {
	l := lay(t, "chain.power = [9, 8, 7]\nhub = { power = [40, 30, 20, 10], shared = 2 }", local)
	var got [][2]int64
	for _, node := range l.Chain.Nodes {
		got = append(got, [2]int64{node.Power, node.GenesisPower})
	}
	require.Equal(t, [][2]int64{{9, 9}, {40, 0}, {30, 0}, {20, 8}, {10, 7}}, got)
}

func TestKeysFollowTheSeedAlone(t *testing.T) {
	here := lay(t, "seed = 3", local).Process("new2")
	there := lay(t, "seed = 3", Host{Name: "a"}, Host{Name: "b"}).Process("new2")
	other := lay(t, "seed = 4", local).Process("new2")
	require.Equal(t, here.ConsensusKey(), there.ConsensusKey())
	require.NotEqual(t, here.ConsensusKey(), other.ConsensusKey())
}

func TestNoAddressIsGivenTwice(t *testing.T) {
	l := lay(t, "relayers = [{ style = 'hermes' }]\nfaults = [{ do = 'slow', who = 'new:1' }, { do = 'lie', who = 'hub:1' }]", local)
	addresses := []string{l.Exchange}
	for _, p := range l.Processes {
		addresses = append(addresses, p.P2P, p.Swarm, p.RPC, p.GRPC, p.Profiler, p.REST, p.Front)
	}
	for _, route := range l.Routes {
		addresses = append(addresses, route.Listen)
		require.Equal(t, route.Listen, route.From.Via(route.Target))
	}
	addresses = slices.DeleteFunc(addresses, func(a string) bool { return a == "" })
	slices.Sort(addresses)
	require.Len(t, addresses, l.Ports(local.Name))
	require.Len(t, slices.Compact(addresses), l.Ports(local.Name))
}

func TestNewNodesStayConnectedWithoutTheOldSetOrTheirLargestThird(t *testing.T) {
	for _, size := range []string{"2", "5", "10", "40", "180"} {
		nodes := lay(t, "hub.validators = "+size, local).Role(NewNode)
		left := nodes[len(nodes)/3:]
		reached := []*Process{left[0]}
		for i := 0; i < len(reached); i++ {
			for _, peer := range reached[i].Peers {
				if slices.Contains(left, peer) && !slices.Contains(reached, peer) {
					reached = append(reached, peer)
				}
			}
		}
		require.Len(t, reached, len(left), size)
	}
}

func TestLinksAreDealtInTurnWithSleepersFirst(t *testing.T) {
	require.Equal(t, [][][]int{
		{{2, 3}, {4, 2}},
		{{0}, {1}},
		{{3, 4, 2}},
	}, dealLinks(5, []scenario.RelayerGroup{
		{Count: 2, Links: 2},
		{Count: 2, Links: 1, Behind: 100},
		{Count: 1, Links: 0},
	}))
	require.Equal(t, [][][]int{{nil}, {{0}, {0}}}, dealLinks(1, []scenario.RelayerGroup{
		{Count: 1, Links: 1},
		{Count: 2, Links: 1, Behind: 100},
	}))
}

// Any set but the one in charge may have left.
func TestARetiredNodeHasAPeerInEverySetThatFollows(t *testing.T) {
	for _, route := range []string{"'list', 'list', 'list'", "'list', 'hub', 'list'", "'hub', 'list', 'hub', 'list'"} {
		for _, chain := range []string{"sentries = 0", "sentries = 2", "validators = 30", "stock_nodes = 1"} {
			l := lay(t, "hub.validators = 12\nplan.route = ["+route+"]\nchain."+chain, local)
			for reign := 1; len(l.Crew(reign)) > 0; reign++ {
				inCharge := func(p *Process) bool { return p.Principal().Serves(reign) }
				for earlier := range reign {
					for _, node := range fronts(l.Crew(earlier)) {
						require.True(t, slices.ContainsFunc(node.Peers, inCharge), "%s in reign %d of %s, with %s", node.Name, reign, route, chain)
					}
				}
			}
		}
	}
}

// Every node stores every account, however small `state` is. A run that cannot fit must be refused before it starts.
func TestTheNeedForDiskCountsTheAccounts(t *testing.T) {
	const accounts, leastBytesEach = 200_000_000, 20 // an address alone
	s, err := scenario.Parse(``, "chain.accounts=200_000_000")
	if err != nil {
		return // to refuse more accounts than the state has room for is right too
	}
	host := Host{Name: "only"}
	require.Greater(t, New(s, host).Need(host.Name).DiskBytes, float64(accounts*leastBytesEach))
}
