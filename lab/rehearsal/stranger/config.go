package stranger

import "time"

// Config is one stranger, and what anybody could find out about the network.
type Config struct {
	Name          string
	RecordDir     string
	BehaviourFile string

	// Only has the names of the attacks to make, unless that is all of them.
	Only []string

	// FullVolume has every stranger attack every node at its full rate, whatever the size of the band and of the machine.
	FullVolume bool

	// Address is where it connects from, to nodes that it reaches over loopback.
	Address string
	// Keys are those of its two funded accounts.
	Keys [2][]byte

	ChainID  string
	Prefix   string
	Denom    string
	FeeDenom string
	GasPrice float64
	Nodes    []Node
}

// Node has the addresses, as host:port, of a node that takes peers. Swarm is empty if it serves no state.
type Node struct {
	Name            string
	P2P, RPC, Swarm string
	// Proxied is set if its connections cost the rehearsal itself two descriptors each.
	Proxied bool
	// Turn is this node's place in the rota of floods, of so many Turns. See [Node.flooded].
	Turn, Turns int
}

// flooded reports whether it is the node's turn. A flood takes about a core of each node, so where the nodes have far
// less than that each, flooding them all at once would measure only their machine. They then get it in turns, at its full rate.
func (n Node) flooded(now time.Time) bool {
	const secondsPerTurn = 10
	return n.Turns <= 1 || now.Unix()/secondsPerTurn%int64(n.Turns) == int64(n.Turn)
}
