package application

import (
	"errors"
	"os"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	dbm "github.com/cosmos/cosmos-db"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/extension"
)

// An extraSnapshot is one between two intervals. It has a manager and a folder of its own, and lasts only for this process.
// The application's manager makes none below another, and would stop IAVL's pruning for good.
type extraSnapshot struct {
	*snapshottypes.Snapshot
	manager *snapshots.Manager
}

// unannounced tells a store's pruning of no snapshot.
type unannounced struct{ snapshottypes.Snapshotter }

func (unannounced) AnnounceSnapshotHeight(int64) {}
func (unannounced) PruneSnapshotHeight(int64)    {}

// MakeExtraSnapshot makes one in the place of any earlier.
func (a *Observed) MakeExtraSnapshot(height int64) error {
	if a.extra.Load() != nil {
		_ = a.DropExtraSnapshot() // it only takes room
	}
	store, err := snapshots.NewStore(dbm.NewMemDB(), a.data.Path(datadir.ExtraSnapshot))
	if err != nil {
		return err
	}
	state := unannounced{a.Store.(snapshottypes.Snapshotter)}
	manager := snapshots.NewManager(store, snapshottypes.SnapshotOptions{}, state, extension.Of(a.Snapshots), a.log)
	made, err := manager.Create(uint64(height))
	if err != nil {
		return errors.Join(err, a.DropExtraSnapshot())
	}
	a.extra.Store(&extraSnapshot{made, manager})
	return nil
}

// DropExtraSnapshot also removes what an earlier process has left.
func (a *Observed) DropExtraSnapshot() error {
	a.extra.Store(nil)
	return os.RemoveAll(a.data.Path(datadir.ExtraSnapshot))
}

// IsExtra reports whether a snapshot is that one.
func (a *Observed) IsExtra(snapshot *snapshottypes.Snapshot) bool {
	extra := a.extra.Load()
	return extra != nil && extra.Height == snapshot.Height
}

func (a *Observed) holderOf(height uint64) (_ *snapshots.Manager, folder string) {
	if extra := a.extra.Load(); extra != nil && extra.Height == height {
		return extra.manager, datadir.ExtraSnapshot
	}
	return a.Snapshots, datadir.Snapshots
}
