// Package observer records what a rehearsal's chains and nodes say, on one clock, so that the
// audit can check it all later with nothing running. It keeps lies as faithfully as the truth,
// and verifies only so as to know when to ask another node.
package observer

import "time"

// Config describes what to observe. Start the observer before the chains: it must see every
// block before the nodes prune it.
type Config struct {
	Name      string `json:"name"`
	RecordDir string `json:"record_dir"`

	Chain Chain   `json:"chain"` // the chain that changes hands
	Hub   Chain   `json:"hub"`
	Links []Chain `json:"links"`
}

// Chain is one chain and all the nodes that will ever serve it, started or not.
type Chain struct {
	ID        string        `json:"id"`
	BlockTime time.Duration `json:"block_time"`
	Nodes     []Node        `json:"nodes"`
}

// Node is a node's own RPC address. The observer dials it directly: what a node says and signs
// while it is cut off from the others is evidence too.
type Node struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"` // host:port
}
