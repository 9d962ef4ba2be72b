package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/disk"
	"example.org/changeover/node/internal/statesync/join"
)

const (
	// genesisPatience is how long a node that could replay the chain from its first
	// block looks for a state. If the peers turn out to have pruned, it looks again.
	genesisPatience = 8 * time.Second
	// storePatience takes its place if there is a store to build on, which a start from genesis would waste.
	storePatience = time.Minute
)

// joinIfEmpty gives a node that has no state one from its peers, unless it is to start from genesis.
func (n *node) joinIfEmpty(ctx context.Context) error {
	states, _, err := n.recovery.CometStores()
	if err != nil {
		return err
	}
	if state, err := states.Load(); err != nil || state.LastBlockHeight > 0 {
		return err
	}
	trust, err := n.anchor.RootOfTrust()
	if err != nil {
		if n.comet.StateSync.Enable {
			return err
		}
		return n.startFromGenesis(err)
	}

	extensions, err := n.snapshotExtensions(ctx)
	if err != nil {
		return err
	}

	// Until the last write below, a restart finds the data condemned and comes here again.
	if err := errors.Join(n.data.MarkUnusable(), n.data.Clear()); err != nil {
		return err
	}
	joined, err := n.fetchState(ctx, trust, extensions)
	if errors.Is(err, join.ErrNothingOffered) {
		return n.startFromGenesis(err)
	}
	if err != nil {
		return err
	}
	if err := n.bootstrap(joined); err != nil {
		return err
	}
	n.arrival.nearTip = joined.NearTip
	if err := n.data.MarkUsable(); err != nil || len(extensions) == 0 {
		return err
	}
	return n.startAfresh(ctx)
}

func (n *node) startFromGenesis(why error) error {
	n.log.Info("Starting from genesis", "no_state_because", why)
	if n.data.IsUnusable() {
		if err := n.setStoreAside(); err != nil {
			return err
		}
	}
	return n.data.MarkUsable()
}

func (n *node) setStoreAside() error { return errors.Join(n.closeChunked(), n.data.SetStoreAside()) }

func (n *node) fetchState(ctx context.Context, trust light.TrustOptions, extensions []string) (join.Result, error) {
	config := join.Config{
		Comet:      n.comet,
		Genesis:    n.genesis,
		NodeKey:    n.key,
		Trust:      trust,
		Dir:        n.data.Path("incoming"),
		KeepPeers:  func(ctx context.Context, sw *p2p.Switch) { dial.Keep(ctx, sw, n.comet.P2P.PersistentPeers) },
		Import:     n.importSnapshot,
		Extensions: extensions,
		Progress:   &n.fetched,
		Log:        n.cometLog.With("module", "join"),
	}
	if len(extensions) > 0 {
		config.Import = func(snapshot snapshottypes.Snapshot, chunk func(uint32) ([]byte, error)) error {
			if err := n.importSnapshot(snapshot, chunk); err != nil {
				n.log.Error("Cannot import the snapshot", "height", snapshot.Height, "err", err)
				return n.startAfresh(ctx)
			}
			return nil
		}
	}
	if n.config.Store == chunkedStore {
		config.Swarm = &join.Swarm{Store: swarmStore{n}, Server: n.swarm, Port: n.swarmPort, Peers: n.config.SwarmPeers}
	}
	switch {
	case n.comet.StateSync.Enable:
	case n.data.Has(disk.Chunked):
		config.Patience, config.WaitsAlone = storePatience, true
	default:
		config.Patience = genesisPatience
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.narrateJoining(ctx)
	return join.Run(ctx, config)
}

// importSnapshot loads a verified snapshot into the application, which also
// keeps it to serve to others. If that fails, it leaves nothing behind.
func (n *node) importSnapshot(snapshot snapshottypes.Snapshot, chunk func(index uint32) ([]byte, error)) (err error) {
	if err := n.setStoreAside(); err != nil {
		return err
	}
	app, err := n.openApp()
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, n.closeChunked(), app.Close()); err != nil {
			err = errors.Join(err, n.data.Clear(), n.data.SetStoreAside())
		}
	}()
	manager := app.SnapshotManager()
	if manager == nil {
		return errors.New("the application has no snapshot store")
	}
	if err := manager.Restore(snapshot); err != nil {
		return err
	}
	for index := range snapshot.Chunks {
		content, err := chunk(index)
		if err != nil {
			return err
		}
		if _, err := manager.RestoreChunk(content); err != nil {
			return fmt.Errorf("chunk %d: %w", index, err)
		}
	}
	return nil
}

// bootstrap tells CometBFT where the imported state stands in the chain.
func (n *node) bootstrap(joined join.Result) error {
	states, blocks, err := n.recovery.CometStores()
	if err != nil {
		return err
	}
	if err := states.Bootstrap(joined.State); err != nil {
		return err
	}
	return blocks.SaveSeenCommit(joined.State.LastBlockHeight, joined.Commit)
}
