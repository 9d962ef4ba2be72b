package rehearsal

import (
	"changeover/audit/record"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/seed"
	"changeover/rehearsal/stranger"
)

func seedConfig(n *Network, p *layout.Process) seed.Config {
	return seed.Config{ChainID: n.Layout.Chain.ID, Key: p.NodeKey().PrivKey.Bytes(), Listen: p.Host.Bind(p.P2P), Home: n.Home(p)}
}

func strangerConfig(n *Network, p *layout.Process) stranger.Config {
	chain := n.Layout.Chain
	config := stranger.Config{
		Name: p.Name, RecordDir: record.Dir(n.out), BehaviourFile: n.BehaviourPath(p),
		Only:    n.Scenario.Strangers.Attacks,
		Address: p.OwnAddress(), Keys: [2][]byte{p.AccountKey().Key, p.SpareAccountKey().Key},
		ChainID: chain.ID, Denom: chain.Denom, GasPrice: layout.GasPrice,
	}
	for _, node := range chain.Public() {
		config.Nodes = append(config.Nodes, stranger.Node{
			Name: node.Name, P2P: p.StrangersWay(node, node.P2P), RPC: p.StrangersWay(node, node.RPC), Swarm: p.StrangersWay(node, node.Swarm),
		})
	}
	return config
}
