package multistore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

var (
	_ types.CommitMultiStore = (*Store)(nil)
	_ types.Queryable        = (*Store)(nil)
)

// Store is the SDK's CommitMultiStore over a tree.DB. Queries are safe beside commits.
type Store struct {
	ignoredSettings
	observers

	db         *tree.DB
	close      func() error
	pruning    pruningtypes.PruningOptions
	mounts     map[types.StoreKey]types.StoreType
	loaded     atomic.Pointer[loaded]
	lastNamed  atomic.Pointer[named]
	lastProven atomic.Pointer[storeProof]
	// snapshot holds the version of the snapshot that is being written.
	snapshot atomic.Pointer[tree.Pin]
	// failure is the first error that the working version met. See fail.
	failure atomic.Pointer[error]
}

// Open opens the store in dir, which it creates or recovers.
func Open(dir string, options Options) (*Store, error) {
	db, err := tree.Open(dir, options)
	if err != nil {
		return nil, err
	}
	s := &Store{
		db:      db,
		close:   sync.OnceValue(db.Close),
		pruning: pruningtypes.NewPruningOptions(pruningtypes.PruningNothing),
		mounts:  map[types.StoreKey]types.StoreType{},
	}
	s.loaded.Store(&loaded{})
	return s, nil
}

// Reopen swaps the folder under a store that is not in use, and loads the new one's latest version.
func (s *Store) Reopen(dir string, options Options) error {
	db, err := tree.Open(dir, options)
	if err != nil {
		return err
	}
	closed := s.close()
	s.db, s.close = db, sync.OnceValue(db.Close)
	return errors.Join(closed, s.LoadLatestVersion())
}

// DB returns the trees, for those who serve them to peers.
func (s *Store) DB() *tree.DB { return s.db }

// Close lets go of the folder. It may be called more than once.
func (s *Store) Close() error { return s.close() }

// LatestVersion returns the version that was last committed, or the older one that was loaded.
func (s *Store) LatestVersion() int64 { return s.current().Version }

// LastCommitID returns the version and app hash of LatestVersion.
// BaseApp asks for it several times in each query, mostly for the version alone.
func (s *Store) LastCommitID() types.CommitID {
	now, last := s.current(), s.lastNamed.Load()
	if last == nil || last.Version != now.Version || !slices.Equal(last.Roots, now.Roots) {
		last = &named{now, commitID(now).Hash}
		s.lastNamed.Store(last)
	}
	return types.CommitID{Version: now.Version, Hash: slices.Clone(last.appHash)}
}

type named struct {
	tree.Manifest
	appHash []byte
}

func (s *Store) current() tree.Manifest {
	if past := s.loaded.Load().past; past != nil {
		return past.Manifest()
	}
	return s.db.Latest()
}

func commitID(manifest tree.Manifest) types.CommitID {
	if manifest.Version == 0 || len(manifest.Roots) == 0 {
		nothing := sha256.Sum256(nil)
		return types.CommitID{Version: manifest.Version, Hash: nothing[:]}
	}
	return types.CommitID{Version: manifest.Version, Hash: manifest.AppHash()}
}

// WorkingHash returns the app hash that Commit would.
func (s *Store) WorkingHash() []byte {
	s.mustBeSound()
	return commitID(s.db.Working()).Hash
}

// Commit makes the working version durable.
func (s *Store) Commit() types.CommitID {
	s.mustBeSound()
	manifest, err := s.db.Commit()
	if err != nil {
		s.fail(fmt.Errorf("commit: %w", err))
	}
	now := s.loaded.Load()
	for key, store := range now.stores {
		if s.mounts[key] == types.StoreTypeTransient {
			store.Commit() // which empties it
		}
	}
	for _, store := range now.objects {
		store.Commit()
	}
	if len(now.leaving) > 0 {
		s.unmount(now)
	}
	return commitID(manifest)
}

// fail panics, which is the only way that the SDK gives a store to fail. The SDK recovers, and counts
// the transaction as failed where other nodes saw it succeed. So the block must never get an app hash.
func (s *Store) fail(err error) {
	s.failure.CompareAndSwap(nil, &err)
	panic(err)
}

func (s *Store) mustBeSound() {
	if err := s.failure.Load(); err != nil {
		panic(fmt.Errorf("the store failed earlier: %w", *err))
	}
	if s.loaded.Load().past != nil {
		panic(errors.New("an old version is loaded, which can only be read: roll back to write on it"))
	}
}

// SetInitialVersion sets the version of the first commit. It has no effect after that.
func (s *Store) SetInitialVersion(version int64) error {
	if s.db.Latest().Version > 0 {
		return nil
	}
	return s.db.SetInitialVersion(version)
}

// RollbackToVersion forgets every later version.
func (s *Store) RollbackToVersion(version int64) error {
	if version <= 0 {
		return fmt.Errorf("cannot roll back to version %d", version)
	}
	s.holdForSnapshot(nil)
	if err := s.db.Rollback(version); err != nil {
		return err
	}
	return s.LoadLatestVersion()
}

// CanRollBackTo reports whether a past version can still be made from a checkpoint, as it may be though it is no longer readable.
func (s *Store) CanRollBackTo(version int64) bool {
	return slices.ContainsFunc(s.db.CheckpointVersions(), func(kept int64) bool { return kept <= version })
}

// SetPruning says how many versions stay readable. The interval is not used: space is freed at checkpoints.
func (s *Store) SetPruning(options pruningtypes.PruningOptions) {
	s.pruning = options
	if options.GetPruningStrategy() == pruningtypes.PruningNothing {
		s.db.SetKeepRecent(0)
	} else {
		s.db.SetKeepRecent(max(1, int64(options.KeepRecent)))
	}
}

// GetPruning returns what SetPruning was given.
func (s *Store) GetPruning() pruningtypes.PruningOptions { return s.pruning }

// GetStoreType returns StoreTypeMulti.
func (*Store) GetStoreType() types.StoreType { return types.StoreTypeMulti }

// GetCommitKVStore returns a mounted store, or nil.
func (s *Store) GetCommitKVStore(key types.StoreKey) types.CommitKVStore {
	return s.loaded.Load().stores[key]
}

// GetCommitStore returns a mounted store, or nil.
func (s *Store) GetCommitStore(key types.StoreKey) types.CommitStore { return s.GetCommitKVStore(key) }

// GetStore returns a mounted store.
func (s *Store) GetStore(key types.StoreKey) types.Store { return s.loaded.Load().store(key) }

// GetKVStore returns a mounted store, with its tracer and listener.
func (s *Store) GetKVStore(key types.StoreKey) types.KVStore {
	return s.listened(key, s.traced(s.loaded.Load().store(key)))
}

// CacheMultiStore returns a branch of the working version.
func (s *Store) CacheMultiStore() types.CacheMultiStore {
	now := s.loaded.Load()
	return s.branch(now, func(key types.StoreKey) types.KVStore { return s.listened(key, now.store(key)) })
}

// CacheMultiStoreWithVersion returns a branch of a committed version, which cannot be written back.
func (s *Store) CacheMultiStoreWithVersion(version int64) (types.CacheMultiStore, error) {
	view, err := s.view(version)
	if err != nil {
		return nil, err
	}
	now := s.loaded.Load()
	return s.branch(now, func(key types.StoreKey) types.KVStore {
		if store := now.store(key); store.GetStoreType() != types.StoreTypeIAVL {
			return store
		}
		return committedTree(view, key.Name())
	}), nil
}

// CacheWrap is CacheMultiStore.
func (s *Store) CacheWrap() types.CacheWrap { return s.CacheMultiStore() }

// Options tune the store. The zero value gives the defaults.
type Options = tree.Options
