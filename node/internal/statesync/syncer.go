// Package statesync is how a node comes by its state, and keeps a sound one near the tip.
//
// Only a node that is starting changes its state: see machine.go. One that runs watches, in a [Keeper]. If it finds itself wrong, damaged or far
// behind, it notes that on the disk and starts again, which is no more than a crash.
package statesync

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/derived"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/migrate"
	"example.org/changeover/node/internal/proposers"
	"example.org/changeover/node/internal/statesync/swarmseam"
	"example.org/changeover/node/internal/storeseam"
)

// Syncer lasts for the whole of a process, with state or without.
type Syncer struct {
	*home.Home
	store     *appstore.Store
	swarm     swarmseam.Server // nil on stock IAVL
	swarmPort int              // zero if it is not served
	hold      *pruningLimit
	fetched   swarmseam.Progress
	intent    intent
	arrival   arrival
	// extensions is nil until the application has been built, here or in a subprocess.
	extensions *appstore.Extensions
	keeper     atomic.Pointer[Keeper] // nil until CometBFT runs
}

// arrival is how this process came by its state. It is zero if it simply opened what was on the disk.
type arrival struct {
	verified bool // every chunk of it
	nearTip  bool

	extensionsChecked bool
	skipFailed        bool
	fromGenesis       bool
	asArchive         bool // it starts from genesis in order to have every block
}

// New opens nothing.
func New(h *home.Home, newApp servertypes.AppCreator) *Syncer {
	s := &Syncer{Home: h, hold: newPruningLimit(h.Listed, h.Settings.HoldBlocks)}
	if h.Settings.Store == home.ChunkedStore {
		s.swarm = swarmseam.NewServer(h.Genesis.ChainID, swarmHost{s}, h.Settings.HoldBlocks)
	}
	s.store = appstore.New(h, newApp, s.offer)
	return s
}

// Fetched is how far any download has come.
func (s *Syncer) Fetched() swarmseam.Reading { return s.fetched.Read() }

// Served is the bytes of state that the swarm's server has given to peers.
func (s *Syncer) Served() int64 {
	if s.swarm == nil {
		return 0
	}
	return s.swarm.Served()
}

func (s *Syncer) offer(chunked storeseam.Store) {
	if s.swarm != nil {
		s.swarm.Offer(chunked)
	}
}

// JoinedNearTip reports whether this process has fetched a state that was only a few blocks old.
func (s *Syncer) JoinedNearTip() bool { return s.arrival.nearTip }

// Run checks the data, comes by a state if it must, and calls follow with the application open on that. The data is closed when it returns.
func (s *Syncer) Run(ctx context.Context, follow func(servertypes.Application) error) (err error) {
	if err := s.Recovery.CheckDiskSpace(); err != nil {
		return err
	}
	go s.Recovery.WatchDiskSpace(ctx)
	if err := s.Recovery.CheckData(string(server.GetAppDBBackend(s.ServerCtx.Viper))); err != nil {
		return fmt.Errorf("check the data: %w", err)
	}
	defer s.Data.Close()
	defer s.store.CloseChunked() //nolint:errcheck // every commit is already durable
	if err := s.Anchor.Check(); err != nil {
		s.Log.Error("The node goes on without its trust anchor", "why", err)
	}
	s.forgetFormerChain()
	if s.intent, err = takeIntent(s.Home); err != nil {
		return err
	}
	migration := func(ctx context.Context) error { return migrate.Run(ctx, s.Home) }
	for _, prepare := range []func(context.Context) error{migration, s.serveSwarm, s.arrive, migration} { // since data that is taken back may be older
		if err := prepare(ctx); err != nil {
			return err
		}
	}

	// This also covers a block that has failed while the node ran, since the next start executes that again.
	defer func() {
		if cause := recover(); cause != nil {
			s.store.MendAnyHole(cause)
			panic(cause)
		}
	}()
	if err = s.open(ctx, follow); err != nil && ctx.Err() == nil && s.keeper.Load() == nil {
		s.store.MendAnyHole(err)
	}
	return err
}

// forgetFormerChain clears what join set, once the operator has reset the data and put in the genesis file of a chain with another id.
// A block of the former chain can verify nothing on that one. Any other trusted block still outweighs a genesis file.
func (s *Syncer) forgetFormerChain() {
	if s.Data.Has(datadir.Results) || s.GenesisIsUnverified || !s.Anchor.TrustsFormerChain() {
		return
	}
	settings := s.Comet.StateSync
	settings.Enable, settings.TrustHeight, settings.TrustHash = false, 0, ""
	err := configfile.Set(home.ConfigFile(s.Comet), map[string]any{"statesync.enable": false, "statesync.trust_height": 0, "statesync.trust_hash": ""})
	s.Log.Info("State sync is turned off, since its trusted block is of the former chain", "err", err)
}

func (s *Syncer) open(ctx context.Context, follow func(servertypes.Application) error) error {
	states, blocks, err := s.Recovery.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	if err := s.store.DropUnfinishedCommit(state.LastBlockHeight, blocks.Height()); err != nil {
		return err
	}
	if err := s.rollBackSnapshots(states, state.LastBlockHeight); err != nil {
		return fmt.Errorf("roll back the snapshots: %w", err)
	}
	app, err := s.openWholeApp(ctx, state.LastBlockHeight)
	if err != nil {
		return err
	}
	s.Data.KeepOpen()
	defer app.Close()
	defer s.offer(nil) // the store closes with the application
	if err := appstore.CheckWiring(app); err != nil {
		return err
	}
	if err := s.Recovery.Reconcile(s.Genesis.InitialHeight, s.executedHeight(app)); err != nil {
		return err
	}
	// After a crash the application may be a block ahead, and CometBFT does not have that one executed again.
	if err := derived.Reconcile(s.Home, max(state.LastBlockHeight, s.executedHeight(app))); err != nil {
		return fmt.Errorf("take out what came of blocks that were rolled back: %w", err)
	}
	if err := s.Data.CheckKVIndex(func() error { return derived.RebuildIndexes(ctx, s.Home) }); err != nil {
		return fmt.Errorf("check the index that was put in place: %w", err)
	}
	if blocks.Height() == 0 && state.LastBlockHeight > 0 && state.LastBlockHeight == s.executedHeight(app) {
		if err := proposers.TakeFromState(ctx, app.Query, states, &state); err != nil {
			return err
		}
		if err := takeParamsFromState(app, states, state); err != nil {
			return err
		}
	}
	return follow(app)
}

// mustJoin reports whether a node with no state waits for one, however long.
func (s *Syncer) mustJoin() bool { return s.Comet.StateSync.Enable || s.genesisLacksState() }

// genesisLacksState reports whether the genesis file only names a finished state, by its app hash, as that of a
// shadow fork does. A node that has lost that state cannot start from genesis.
func (s *Syncer) genesisLacksState() bool {
	return len(s.Genesis.AppHash) > 0 && string(s.Genesis.AppState) == "{}"
}

// executedHeight is the last block that the application has executed: none, if it holds the state that the genesis file names.
func (s *Syncer) executedHeight(app servertypes.Application) int64 {
	last := app.CommitMultiStore().LastCommitID()
	if s.genesisLacksState() && last.Version == s.Genesis.InitialHeight-1 && bytes.Equal(last.Hash, s.Genesis.AppHash) {
		return 0
	}
	return last.Version
}
