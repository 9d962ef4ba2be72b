package statesync

import (
	"errors"
	"io/fs"
	"os"
	"strconv"

	"cosmossdk.io/store/snapshots"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
)

// rollBackSnapshots deletes those of blocks that were rolled back, which may come out otherwise this time: the SDK makes none at a height
// that has one. Such a block is above the state, and has been executed. One that has not is from before a backup was restored, and its snapshot stays.
func (s *Syncer) rollBackSnapshots(states comet.StateStore, executed int64) error {
	folders, err := os.ReadDir(s.Data.Path(datadir.Snapshots))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, folder := range folders {
		height, err := strconv.ParseInt(folder.Name(), 10, 64)
		if err != nil || height <= executed {
			continue
		}
		// Even a node that discards results has the parameters that it saved after each block, and the results of the last, which may have got no further.
		_, err = states.LoadConsensusParams(height + 1)
		if last, _ := states.LoadLastFinalizeBlockResponse(height); err != nil && last == nil {
			continue
		}
		if err := s.deleteSnapshots(uint64(height)); err != nil {
			return err
		}
	}
	return nil
}

// deleteSnapshots is for while the application is not open.
func (s *Syncer) deleteSnapshots(height uint64) error {
	db, err := dbm.NewDB("metadata", server.GetAppDBBackend(s.ServerCtx.Viper), s.Data.Path(datadir.Snapshots))
	if err != nil {
		return err
	}
	defer db.Close()
	store, err := snapshots.NewStore(db, s.Data.Path(datadir.Snapshots))
	if err != nil {
		return err
	}
	held, err := store.List()
	for _, snapshot := range held {
		if snapshot.Height == height {
			err = errors.Join(err, store.Delete(height, snapshot.Format))
		}
	}
	return err
}
