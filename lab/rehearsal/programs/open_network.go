package programs

import (
	"slices"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/seed"
	"example.org/changeover/lab/rehearsal/stranger"
)

func (pr *Programs) seedConfig(p *layout.Process) seed.Config {
	return seed.Config{ChainID: pr.Layout.Chain.ID, Key: p.NodeKey().PrivKey.Bytes(), Listen: p.Host.Bind(p.P2P), Public: p.PublicP2P(), Home: pr.Home(p)}
}

func (pr *Programs) strangerConfig(p *layout.Process) stranger.Config {
	chain := pr.Layout.Chain
	config := stranger.Config{
		Name: p.Name, RecordDir: pr.RecordDir(), BehaviourFile: pr.BehaviourPath(p),
		Only: pr.Scenario.Strangers.Attacks, FullVolume: pr.Scenario.Strangers.FullVolume,
		Address: p.OwnAddress(), Keys: [2][]byte{p.AccountKey().Key, p.SpareAccountKey().Key},
		ChainID: chain.ID, Prefix: chain.Prefixes.Account, Denom: chain.Denom, FeeDenom: chain.FeeDenom, GasPrice: chain.Price,
	}
	for _, node := range chain.Public() {
		turn, turns := floodTurn(chain, node)
		config.Nodes = append(config.Nodes, stranger.Node{
			Name: node.Name, P2P: p.StrangersWay(node, node.P2P), RPC: p.StrangersWay(node, node.RPC), Swarm: p.StrangersWay(node, node.Swarm),
			Proxied: p.Via(node.RPC) != node.RPC, Turn: turn, Turns: turns,
		})
	}
	return config
}

// floodTurn has one public node flooded at a time for every four cores of its machine.
func floodTurn(chain layout.Chain, node *layout.Process) (turn, turns int) {
	neighbours, atOnce := layout.On(node.Host.Name, chain.Public()), max(1, int(node.Host.Has.Cores)/4)
	turns = (len(neighbours) + atOnce - 1) / atOnce
	return slices.Index(neighbours, node) % turns, turns
}
