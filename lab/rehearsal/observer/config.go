// Package observer records what a rehearsal's chains and nodes say, on one clock, so that the
// audit can check it all later with nothing running. It keeps lies as faithfully as the truth,
// and verifies only so as to know when to ask another node.
package observer

import "time"

// FullyObserved is the most nodes that a chain may have before what is recorded of them is thinned.
const FullyObserved = 64

// Config describes what to observe. Start the observer before the chains: it must see every
// block before the nodes prune it. A large network has several, each with a part of the duties.
type Config struct {
	Name      string `json:"name"`
	RecordDir string `json:"record_dir"`

	Chains []Chain `json:"chains"`
}

// Chain is one chain and all the nodes that will ever serve it, started or not.
type Chain struct {
	ID          string        `json:"id"`
	FirstHeight int64         `json:"first_height"` // zero means 1
	BlockTime   time.Duration `json:"block_time"`
	Nodes       []Node        `json:"nodes"`

	ChangesHands bool `json:"changes_hands"`
	Blocks       bool `json:"blocks"` // this observer records them
}

// Node is a node's own RPC address. The observer dials it directly: what a node says and signs
// while it is cut off from the others is evidence too.
type Node struct {
	Name string `json:"name"`
	RPC  string `json:"rpc"` // host:port

	Status bool `json:"status"` // this observer records what it says of itself
	Votes  bool `json:"votes"`  // and the votes that it sees
}
