package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/scenario"
)

func TestOnlyItsSentriesReachAValidator(t *testing.T) {
	l := lay(t, "chain = { sentries = 2, stock_nodes = 1 }\nhub.shared = 1\nplan.route = ['hub', 'list']\nload.rate = 600", local)
	validators := 0
	for _, node := range l.Role(OldNode, NewNode) {
		if node.Power == 0 {
			require.Contains(t, l.Chain.Public(), node)
			continue
		}
		validators++
		require.Len(t, node.Sentries, 2)
		require.Equal(t, node.Sentries, node.Peers)
		for _, gateway := range l.Chain.Gateways {
			require.NotContains(t, gateway.Backends, node)
		}
		for _, sentry := range node.Sentries {
			require.Equal(t, []any{node.Joins(), node.Leg}, []any{sentry.Joins(), sentry.Leg}, "they start together")
			require.Contains(t, l.Chain.Gateway.Backends, sentry)
		}
	}
	require.Len(t, l.Group(scenario.Fault{Who: scenario.Selector{Group: scenario.Sentries}}), 2*validators)
	for _, picked := range l.Group(scenario.Fault{Who: scenario.Selector{Group: scenario.NewNodes}}) {
		require.Equal(t, NewNode, picked.Role, "a validator's faults spare its sentries")
	}
	require.Equal(t, []string{"old1", "old1-sentry0", "old1-sentry1"}, l.WithSentries([]string{"old1"}))
}

func TestSeedsDoNotTakeThePlaceOfListedPeersOnACosmWasmChain(t *testing.T) {
	for app, listsPeers := range map[string]bool{"larkspur": false, "wasm": true} {
		for _, node := range lay(t, "chain = { seeds = 1, app = '"+app+"' }", local).Chain.Nodes {
			require.NotEmpty(t, node.Seeds)
			require.Equal(t, listsPeers, len(node.Peers) > 0, app)
		}
	}
}
