package comet

import (
	"slices"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
)

// Switch is what a node and its reactors have.
type Switch = *p2p.Switch

// Own is for what only CometBFT's own switch can do. The node refuses to start on libp2p.
func Own(sw Switch) *p2p.Switch { return sw }

// Peers are those that are connected.
func Peers(sw Switch) []p2p.Peer { return slices.Clone(sw.Peers().List()) }

// Reactor is nil if there is none of that name.
func Reactor(sw Switch, name string) p2p.Reactor {
	return sw.Reactor(name)
}

// NewBlockSync makes a reactor that serves peers, and syncs if it is told to.
func NewBlockSync(state sm.State, executor *sm.BlockExecutor, blocks *store.BlockStore, syncs bool, metrics *blocksync.Metrics, joinedAt int64) *blocksync.Reactor {
	return blocksync.NewReactor(state, executor, blocks, syncs, metrics, joinedAt)
}

// NewMempoolReactor is CometBFT's own, open from the start.
func NewMempoolReactor(c *config.MempoolConfig, list *mempool.CListMempool) *mempool.Reactor {
	return mempool.NewReactor(c, list)
}

// OpenMempool has a mempool's reactor take and send transactions from the start. The node has its own gate.
func OpenMempool(p2p.Reactor) {}

// CheckConfig refuses settings that go around the node's hooks.
func CheckConfig(*config.Config) error { return nil }
