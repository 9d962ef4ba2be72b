package monitor

import (
	"context"
	"net"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/dashboard/web"
	"example.org/changeover/x/changeover/types"
)

// ServePage shows the run in a browser, until ctx ends. It has connections of its own, and is no
// part of the record.
func (m *Monitor) ServePage(ctx context.Context) error {
	var chains []*ibcclient.Chain
	for _, chain := range m.Layout.Chains() {
		dialled, err := ibcclient.Dial(chain.ID, chain.Gateway.RPC)
		if err != nil {
			return err
		}
		chains = append(chains, dialled)
	}
	network := gather.Network{Chain: chains[0], Links: chains[2:]}
	if m.Scenario.LinksTheHub() {
		network.Provider = chains[1]
	}
	for _, node := range m.Layout.Chain.Nodes {
		if node.Joins() && node.Shields == nil {
			// As the report calls it, and not by its operator's name on the hub.
			network.Known = append(network.Known, types.ListedValidator{Name: node.Name, PubKey: types.PublicKey{Ed25519: node.ConsensusKey().PubKey().Bytes()}})
			network.Nodes = append(network.Nodes, gather.Node{Name: node.Name, RPC: node.RPC})
		}
	}
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", "0"))
	if err != nil {
		return err
	}
	m.Narrator.Say("watch it live at http://%s", listener.Addr())
	return (&web.Live{Network: network, Waits: m.recentWaits(), Thrifty: true}).Serve(ctx, listener)
}

func (m *Monitor) recentWaits() func() (mean, slowest time.Duration, paid bool) {
	var last load.Progress
	return func() (time.Duration, time.Duration, bool) {
		before, now := last, m.cluster.LoadProgress()
		if last = now; now.Saved <= before.Saved {
			return 0, 0, false
		}
		mean := (now.TotalWait - before.TotalWait) / time.Duration(now.Saved-before.Saved)
		return mean, max(mean, now.RecentSlowest), true
	}
}
