// Package gateway gives a chain stable RPC and gRPC addresses, as a public endpoint has.
// It forwards to live, caught-up nodes and stores nothing.
//
// Clients expect one node's view of a chain: a height that they were just told of can be
// queried, and a transaction follows the one sent before it. So the gateway does not balance.
// It stays with one node for as long as that node keeps up, and moves only to a node that has
// reached every height reported so far.
package gateway

// NodeHeader names, in every reply, the node that gave it. A client may send it back, like a
// session cookie, to ask for that node; it gets another if that one is not fit to answer.
const NodeHeader = "X-Node"

// AvoidHeader asks for any fit node but the one named. Successive requests get each in turn.
const AvoidHeader = "X-Avoid-Node"

// Config describes the gateway of one chain.
type Config struct {
	ChainID    string `json:"chain_id"`
	ListenRPC  string `json:"listen_rpc"`  // host:port, for HTTP and websockets
	ListenGRPC string `json:"listen_grpc"` // host:port
	// Nodes are all that will ever serve the chain, started or not. Among nodes that are equally
	// fit, earlier ones are preferred.
	Nodes []Node `json:"nodes"`
}

// Node is where the gateway dials one node.
type Node struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"`  // host:port
	GRPC string `json:"grpc"` // host:port
}
