package statesync

import (
	"context"
	"errors"
	"fmt"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
)

// rebuildingFile is there until an archive that began with no state follows the chain, so that a restart does not take that for a repair.
const rebuildingFile = "rebuilding"

// rebuildsArchive reports whether a node with no state is to keep everything, and has no former history on the shelf.
func (d *driver) rebuildsArchive() bool {
	keep := history.RetentionOf(d.Home)
	return (!d.quarantined || d.Data.Has(rebuildingFile)) && d.wanted != byAnyMeans && keep.Blocks == history.All && keep.Versions == history.All
}

// join is the search of a node that has no state in place.
func (d *driver) join(ctx context.Context) error {
	config, err := d.searchConfig(ctx)
	if err != nil {
		return err
	}
	rebuildsArchive := d.rebuildsArchive()
	if rebuildsArchive {
		if err := durable.WriteFile(d.Data.Path(rebuildingFile), nil); err != nil {
			return err
		}
	}
	// Until a state is installed, a restart finds the data quarantined and comes here again.
	if err := errors.Join(d.Data.MarkUnusable(), d.Data.Clear()); err != nil {
		return err
	}
	if err := d.readFacts(ctx); err != nil {
		return err
	}
	if trusted := config.Trust.Height; trusted < d.Genesis.InitialHeight {
		d.Log.Error("The genesis file begins after the node's trusted block, which outweighs it. If the chain has restarted from this very file, "+
			"stop the node, remove its trust anchor, and under [statesync] in config.toml turn enable off and clear trust_height and trust_hash",
			"trusted_height", trusted, "initial_height", d.Genesis.InitialHeight, "anchor", d.Anchor.Path())
	}
	if rebuildsArchive && d.patience() > 0 {
		return fmt.Errorf("%w, since app.toml asks the node to keep every block and state", join.ErrNothingOffered)
	}
	if d.hasFollowed {
		config.Unfollowed = d.complainOfNoFollower
	}
	if d.noReplay != nil {
		d.Log.Info("The node will wait for a state, and not start from genesis", "why", d.noReplay)
	}
	config.Holds, config.Patience = d.Data.GivenUpAt, d.patience()
	if d.bearable {
		config.Holds = d.holdsBearable
	}
	config.WaitsAlone = config.Patience == storePatience
	if err := d.search(ctx, config); err != nil {
		return err
	}
	if err := checkNoHaltBy(d.Home, d.reached.State.LastBlockHeight, d.reached.State.LastBlockTime); err != nil {
		return fmt.Errorf("%w. Restore a backup from before that; or, to go on from the tip, remove that setting", err)
	}
	return nil
}

// holdsBearable gives the lowest height, since any sound state is better.
func (d *driver) holdsBearable() int64 {
	if d.Data.IsBearable() {
		return 1
	}
	return 0
}

func (d *driver) searchConfig(ctx context.Context) (join.Config, error) {
	trust, err := d.trustForState(ctx)
	if err != nil {
		return join.Config{}, err
	}
	config := d.joinConfig(trust)
	config.Extensions = d.extensions.All
	return config, nil
}

func (d *driver) search(ctx context.Context, config join.Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go d.narrateJoining(ctx)
	d.reached, err = join.Run(ctx, config)
	return err
}

func (s *Syncer) complainOfNoFollower() {
	s.Log.Error("The node has lost its state, and waits for a peer that follows the chain. If none can, stop it and restore a backup",
		"height", s.Anchor.Read().Height, "its_former_data_is_under", s.Data.Path())
}

func (s *Syncer) setStoreAside() error {
	return errors.Join(s.store.CloseChunked(), s.Data.SetStoreAside())
}

func (d *driver) joinConfig(trust light.TrustOptions) join.Config {
	config := join.Config{
		Comet:   d.Comet,
		Genesis: d.Genesis,
		NodeKey: d.Key,
		Trust:   trust,
		Lowest:  d.lowest,
		Listed:  d.Listed,
		Dir:     d.Data.Path("incoming"),
		KeepPeers: func(ctx context.Context, sw *p2p.Switch) {
			dial.Keep(ctx, sw, d.Comet.P2P.PersistentPeers+","+d.Introducers)
		},
		Import:   d.importSnapshot,
		Progress: &d.fetched,
		Log:      d.CometLog.With("module", "join"),
	}
	if d.Settings.Store == home.ChunkedStore {
		config.Swarm = &join.Swarm{
			Store: swarmStore{d.Syncer}, Server: d.swarm, Port: d.swarmPort, Peers: d.Settings.SwarmPeers,
			Interval: d.Settings.CheckpointInterval, Restore: d.store.RestoreExtensions,
		}
	}
	return config
}

// importSnapshot loads a verified snapshot into the application. If that fails, it leaves nothing behind.
func (s *Syncer) importSnapshot(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error {
	if err := s.setStoreAside(); err != nil {
		return err
	}
	if err := appstore.RestoreSnapshot(ctx, snapshot, chunks); err != nil {
		return errors.Join(err, s.Data.Clear(), s.Data.SetStoreAside())
	}
	return nil
}
