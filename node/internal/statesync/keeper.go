package statesync

import (
	"context"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/statesync/swarmseam"
	"example.org/changeover/node/internal/tip"
)

// Parts are what a [Keeper] watches.
type Parts struct {
	Tip   *tip.Tip
	App   *application.Observed
	Node  *comet.Node
	Env   *rpccore.Environment
	Peers *catchup.Reactor

	// Header returns one that the node has stored or verified, or nil.
	Header func(height int64) *cmttypes.Header
}

// Keeper watches over the state of a node that runs, and gives it to peers.
type Keeper struct {
	*Syncer
	Parts
	announcer *swarmseam.Announcer
	started   time.Time
}

// Keep comes once CometBFT is built, and before it starts. It also returns the reactors to add to it.
func (s *Syncer) Keep(parts Parts) (*Keeper, map[string]p2p.Reactor) {
	k := &Keeper{Syncer: s, Parts: parts, announcer: swarmseam.NewAnnouncer(s.swarmPort), started: time.Now()}
	return k, map[string]p2p.Reactor{"STATESYNC": k.limitPruning(), swarmseam.ReactorName: k.announcer}
}

// Run is for once CometBFT has started, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.keeper.Store(k)
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){
		k.keepUp, k.reviveConsensus, k.renewAnchor, k.scrub, k.mendWhatRequestsMeet,
		k.supplyExtensions, k.watchExtensions, k.watchCompiledCode, k.watchForMismatch, k.snapshotInAStall,
	} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
}
