// Package gateway gives a chain stable RPC and gRPC addresses, as a public endpoint has.
// It forwards to live, caught-up nodes and stores nothing.
//
// Clients expect one node's view of a chain: a height that they were just told of can be
// queried, and a transaction follows the one sent before it. So the gateway does not balance.
// It stays with one node for as long as that node keeps up, and after a move it gives the next
// node a moment to reach every height reported so far.
//
// A request that a node fails to answer goes to another. If that request is a broadcast, the first
// node may have kept the transaction, so the second one's refusal is not passed on.
package gateway

import "time"

// DrainTime is how long a node that is out of service has to answer its broadcasts, with [Config.Drain].
const DrainTime = 30 * time.Second

// NodeHeader names, in every reply, the node that gave it. A client may send it back, like a
// session cookie, to ask for that node and no other. It gets status 503 if that one is not fit.
const NodeHeader = "X-Node"

// AvoidHeader asks for a fit node other than the one named, a validator if there is one.
// Successive requests get each in turn.
const AvoidHeader = "X-Avoid-Node"

// Config describes the gateway of one chain.
type Config struct {
	ChainID     string `json:"chain_id"`
	FirstHeight int64  `json:"first_height"` // zero means 1
	ListenRPC   string `json:"listen_rpc"`   // host:port, for HTTP and websockets
	ListenGRPC  string `json:"listen_grpc"`  // host:port
	// Nodes are all that will ever serve the chain, started or not. Among nodes that are equally
	// fit, earlier ones are preferred.
	Nodes []Node `json:"nodes"`
	// Lanes is how many of them are probed, and so in service, at one time. See [Lanes].
	Lanes int `json:"lanes"`
	// Drain lets a node that falls out of service answer the broadcasts that it has. Otherwise their connections are closed.
	Drain bool `json:"drain"`
}

// Node is where the gateway dials one node.
type Node struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"`  // host:port
	GRPC string `json:"grpc"` // host:port
	// Partial is set for one that may lack history and cannot say so, if another has it all. A stock node's search just finds nothing.
	Partial bool `json:"partial"`
}
