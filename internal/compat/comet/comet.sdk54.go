//go:build ignore

package comet

import (
	"errors"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
)

// Switch is what a node and its reactors have.
type Switch = p2p.Switcher

// Own is for what only CometBFT's own switch can do. The node refuses to start on libp2p.
func Own(sw Switch) *p2p.Switch { return sw.(*p2p.Switch) }

// Peers are those that are connected.
func Peers(sw Switch) []p2p.Peer { return sw.Peers().Copy() }

// Reactor is nil if there is none of that name.
func Reactor(sw Switch, name string) p2p.Reactor {
	reactor, _ := sw.Reactor(name)
	return reactor
}

// NewBlockSync makes a reactor that serves peers, and syncs if it is told to.
func NewBlockSync(state sm.State, executor *sm.BlockExecutor, blocks *store.BlockStore, syncs bool, metrics *blocksync.Metrics, joinedAt int64) *blocksync.Reactor {
	return blocksync.NewReactor(syncs, false, state, executor, blocks, nil, joinedAt, metrics)
}

// NewMempoolReactor is CometBFT's own, open from the start.
func NewMempoolReactor(c *config.MempoolConfig, list *mempool.CListMempool) *mempool.Reactor {
	return mempool.NewReactor(c, list, false)
}

// OpenMempool has a mempool's reactor take and send transactions from the start. The node has its own gate.
// Block sync would do so, but looks for the method on the wrapper that has taken the reactor's place.
func OpenMempool(stock p2p.Reactor) {
	if shut, ok := stock.(interface{ EnableInOutTxs() }); ok {
		shut.EnableInOutTxs()
	}
}

// CheckConfig refuses settings that go around the node's hooks.
func CheckConfig(c *config.Config) error {
	switch {
	case c.P2P.LibP2PEnabled():
		return errors.New("config.toml, [p2p.libp2p]: it cannot carry this node's channels, so turn it off")
	case c.BlockSync.AdaptiveSync:
		return errors.New("config.toml, [blocksync]: adaptive_sync would commit blocks that this node must hold, so turn it off")
	}
	return nil
}
