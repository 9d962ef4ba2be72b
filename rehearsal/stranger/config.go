package stranger

// Config is one stranger, and what anybody could find out about the network.
type Config struct {
	Name          string
	RecordDir     string
	BehaviourFile string

	// Only has the names of the attacks to make, unless that is all of them.
	Only []string

	// Address is where it connects from, to nodes that it reaches over loopback.
	Address string
	// Keys are those of its two funded accounts.
	Keys [2][]byte

	ChainID  string
	Denom    string
	GasPrice float64
	Nodes    []Node
}

// Node has the addresses, as host:port, of a node that takes peers. Swarm is empty if it serves no state.
type Node struct {
	Name            string
	P2P, RPC, Swarm string
}
