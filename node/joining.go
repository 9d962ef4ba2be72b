package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/hearsay"
	"example.org/changeover/node/internal/home"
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
	states, _, err := n.Recovery.CometStores()
	if err != nil {
		return err
	}
	if state, err := states.Load(); err != nil || state.LastBlockHeight > 0 {
		return err
	}
	trust, err := n.Anchor.RootOfTrust()
	if err != nil {
		if n.Comet.StateSync.Enable && n.Data.GivenUpAt() == 0 {
			return err
		}
		return n.startWithout(ctx, err)
	}

	extensions, err := nameExtensions.Send(ctx, nothing{})
	if err != nil {
		return err
	}

	// Until the last write below, a restart finds the data condemned and comes here again.
	if err := errors.Join(n.Data.MarkUnusable(), n.Data.Clear()); err != nil {
		return err
	}
	joined, err := n.fetchState(ctx, trust, extensions)
	if err != nil {
		return n.doWithout(ctx, err)
	}
	return n.bootstrap(joined)
}

// doWithout is for a node whose search has failed, and which has no state in place.
func (n *node) doWithout(ctx context.Context, failure error) error {
	if ctx.Err() != nil || !errors.Is(failure, join.ErrNothingOffered) && n.Data.GivenUpAt() == 0 {
		return failure
	}
	return n.startWithout(ctx, failure)
}

// startWithout goes back to the state that the node gave up, if that was sound.
func (n *node) startWithout(ctx context.Context, why error) error {
	if err := n.closeChunked(); err != nil {
		return err
	}
	taken, err := n.Data.TakeBack()
	if err != nil {
		return err
	}
	if !taken {
		return n.startFromGenesis(ctx, why)
	}
	n.Log.Info("Going back to the state that was set aside", "no_state_because", why)
	n.arrival = arrival{skipFailed: true}
	return n.undoSkip()
}

func (n *node) startFromGenesis(ctx context.Context, why error) error {
	if n.GenesisIsUnverified {
		return fmt.Errorf("%w, and the genesis file is only an RPC server's word: run join, or check the file and remove %s", why, hearsay.Path(n.Comet))
	}
	if err := checkReplayable(n.Home); err != nil {
		return fmt.Errorf("%w, and %w", why, err)
	}
	if n.lostItsState() { // Replaying is then a repair, which takes another node's blocks.
		if err := join.AwaitFollower(ctx, n.joinConfig(light.TrustOptions{}), n.complainOfNoFollower); err != nil {
			return err
		}
	}
	n.Log.Info("Starting from genesis", "no_state_because", why)
	if n.Data.IsUnusable() {
		if err := n.setStoreAside(); err != nil {
			return err
		}
	}
	return n.Data.MarkUsable()
}

func (n *node) lostItsState() bool { return n.Anchor.Read().Height > 0 && n.Data.IsUnusable() }

func (n *node) complainOfNoFollower() {
	n.Log.Error("The node has lost its state, and waits for a peer that follows the chain. If none can, stop it and restore a backup",
		"height", n.Anchor.Read().Height, "its_former_data_is_under", n.Data.Path())
}

func (n *node) setStoreAside() error { return errors.Join(n.closeChunked(), n.Data.SetStoreAside()) }

func (n *node) joinConfig(trust light.TrustOptions) join.Config {
	config := join.Config{
		Comet:   n.Comet,
		Genesis: n.Genesis,
		NodeKey: n.Key,
		Trust:   trust,
		Listed:  n.Listed,
		Dir:     n.Data.Path("incoming"),
		KeepPeers: func(ctx context.Context, sw *p2p.Switch) {
			dial.Keep(ctx, sw, n.Comet.P2P.PersistentPeers+","+n.Introducers)
		},
		Import:   n.importSnapshot,
		Progress: &n.fetched,
		Log:      n.CometLog.With("module", "join"),
	}
	if n.Settings.Store == home.ChunkedStore {
		config.Swarm = &join.Swarm{Store: swarmStore{n}, Server: n.swarm, Port: n.swarmPort, Peers: n.Settings.SwarmPeers, Restore: n.restoreExtensions}
	}
	return config
}

func (n *node) fetchState(ctx context.Context, trust light.TrustOptions, extensions []string) (join.Result, error) {
	config := n.joinConfig(trust)
	config.Extensions, config.Holds = extensions, n.Data.GivenUpAt
	if n.lostItsState() {
		config.Unfollowed = n.complainOfNoFollower
	}
	switch noReplay := checkReplayable(n.Home); {
	case noReplay != nil:
		n.Log.Info("The node will wait for a state, and not start from genesis", "why", noReplay)
	case n.Comet.StateSync.Enable, n.genesisLacksState(), n.GenesisIsUnverified:
	case n.Data.Has(refutedFile): // The same blocks would most likely come to the same again.
	case n.Data.Has(datadir.Chunked):
		config.Patience, config.WaitsAlone = storePatience, true
	default:
		config.Patience = genesisPatience
	}
	return n.runJoin(ctx, config)
}

func (n *node) runJoin(ctx context.Context, config join.Config) (join.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.narrateJoining(ctx)
	return join.Run(ctx, config)
}

// importSnapshot loads a verified snapshot into the application. If that fails, it leaves nothing behind.
func (n *node) importSnapshot(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error {
	if err := n.setStoreAside(); err != nil {
		return err
	}
	if _, err := restoreSnapshot.Send(ctx, snapshotFiles{snapshot, chunks}); err != nil {
		return errors.Join(err, n.Data.Clear(), n.Data.SetStoreAside())
	}
	return nil
}

// bootstrap tells CometBFT where the imported state stands in the chain, which makes the data usable.
func (n *node) bootstrap(joined join.Result) error {
	if err := n.Recovery.Bootstrap(joined.State, joined.Commit); err != nil {
		return err
	}
	if others := n.Data.OtherDatabases(); len(others) > 0 {
		n.Log.Error("The node has fetched a state, and left these as they were. Any that follows the chain is now out of date", "databases", others)
	}
	n.arrival.nearTip, n.arrival.extensionsChecked = joined.NearTip, true
	return n.Data.MarkReplaced()
}
