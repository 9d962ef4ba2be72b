package multistore

import (
	"fmt"
	"maps"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/store/mem"
	"cosmossdk.io/store/transient"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

// loaded is the mounted stores. It is replaced and never changed, since queries read it.
type loaded struct {
	stores  map[types.StoreKey]types.CommitKVStore
	objects map[types.StoreKey]types.CommitStore // hold Go values until the commit, from SDK 0.54 on
	past    *tree.View                           // nil if the latest version is loaded
	leaving []types.StoreKey                     // an upgrade has deleted them, and the next commit unmounts them
}

func (l *loaded) store(key types.StoreKey) types.CommitKVStore {
	store := l.stores[key]
	if store == nil {
		panic(fmt.Sprintf("no store is mounted for key %s", key.Name()))
	}
	return store
}

// MountStoreWithDB adds a store, to be loaded with the next version that is.
func (s *Store) MountStoreWithDB(key types.StoreKey, kind types.StoreType, db dbm.DB) {
	switch {
	case db != nil:
		panic(fmt.Sprintf("store %s cannot have a database of its own", key.Name()))
	case s.keyOf(key.Name()) != nil:
		panic(fmt.Sprintf("store %s is mounted twice", key.Name()))
	}
	s.mounts[key] = kind
}

func (s *Store) keyOf(name string) types.StoreKey {
	for key := range s.mounts {
		if key.Name() == name {
			return key
		}
	}
	return nil
}

// LoadLatestVersion loads the last version committed.
func (s *Store) LoadLatestVersion() error { return s.LoadLatestVersionAndUpgrade(nil) }

// LoadVersion loads a version. One that is not the latest can only be read.
func (s *Store) LoadVersion(version int64) error { return s.LoadVersionAndUpgrade(version, nil) }

// LoadLatestVersionAndUpgrade loads the last version committed, and adds, renames and deletes stores in the next.
func (s *Store) LoadLatestVersionAndUpgrade(upgrades *types.StoreUpgrades) error {
	return s.LoadVersionAndUpgrade(s.db.Latest().Version, upgrades)
}

// LoadVersionAndUpgrade is LoadLatestVersionAndUpgrade for the latest version, and LoadVersion for any other.
func (s *Store) LoadVersionAndUpgrade(version int64, upgrades *types.StoreUpgrades) (err error) {
	s.db.Discard()
	next := &loaded{stores: map[types.StoreKey]types.CommitKVStore{}, objects: map[types.StoreKey]types.CommitStore{}}
	switch {
	case version == s.db.Latest().Version:
		err = s.arrangeTrees(upgrades)
	case upgrades != nil:
		err = fmt.Errorf("only the latest version can be upgraded, and %d is not", version)
	default:
		next.past, err = s.db.View(version)
	}
	if err != nil {
		return err
	}
	for key, kind := range s.mounts {
		switch objects := newObjectStore(kind); {
		case objects != nil:
			next.objects[key] = objects
		case upgrades.IsDeleted(key.Name()):
			next.stores[key], next.leaving = transient.NewStore(), append(next.leaving, key)
		case kind == types.StoreTypeTransient:
			next.stores[key] = transient.NewStore()
		case kind == types.StoreTypeMemory:
			next.stores[key] = mem.NewStore()
		case kind != types.StoreTypeIAVL:
			return fmt.Errorf("store %s is a %s, which is not supported", key.Name(), kind)
		case next.past != nil:
			next.stores[key] = committedTree(next.past, key.Name())
		default:
			next.stores[key] = s.workingTree(key.Name())
		}
	}
	s.loaded.Store(next)
	return nil
}

// arrangeTrees gives the working version a tree for each mounted store, and no other.
func (s *Store) arrangeTrees(upgrades *types.StoreUpgrades) error {
	latest := s.db.Latest()
	for key, kind := range s.mounts {
		name := key.Name()
		if kind != types.StoreTypeIAVL {
			continue
		}
		oldName := upgrades.RenamedFrom(name)
		if latest.Version > 0 && s.db.Tree(name) == nil && !upgrades.IsAdded(name) && oldName == "" {
			return fmt.Errorf("version %d has no store %s: new stores are added with StoreUpgrades", latest.Version, name)
		}
		s.db.AddTree(name)
		if oldName != "" && s.db.Tree(oldName) != nil {
			if err := copyTree(s.db.Tree(oldName), s.db.Tree(name)); err != nil {
				return fmt.Errorf("rename store %s to %s: %w", oldName, name, err)
			}
		}
	}
	// As in the stock multistore, a store that is no longer mounted leaves the app hash.
	for _, root := range latest.Roots {
		if key := s.keyOf(root.Name); key == nil || s.mounts[key] != types.StoreTypeIAVL || upgrades.IsDeleted(root.Name) {
			s.db.DeleteTree(root.Name)
		}
	}
	return nil
}

// copyTree sets every key anew: a rename gives the nodes a new shape and version, and so new hashes.
func copyTree(from, to *tree.Tree) error {
	entries := from.Iterator(nil, nil, true)
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		if err := to.Set(entries.Key(), entries.Value()); err != nil {
			return err
		}
	}
	return entries.Error()
}

func (s *Store) unmount(now *loaded) {
	stores := maps.Clone(now.stores)
	for _, key := range now.leaving {
		delete(stores, key)
		delete(s.mounts, key)
	}
	s.loaded.Store(&loaded{stores: stores, objects: now.objects})
}

// StoreKeysByName returns the keys of the mounted stores.
func (s *Store) StoreKeysByName() map[string]types.StoreKey {
	keys := map[string]types.StoreKey{}
	for key := range s.loaded.Load().stores {
		keys[key.Name()] = key
	}
	return keys
}
