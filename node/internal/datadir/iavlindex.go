package datadir

import (
	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	appdb "github.com/cosmos/cosmos-db"

	"example.org/changeover/internal/compat/cosmos"
)

// DisownIndexes has stock IAVL make each store's index again, if it is ever turned on.
func DisownIndexes(db appdb.DB) error {
	notes, err := indexNotes(db)
	for note := range notes {
		if err := db.Delete([]byte(note)); err != nil {
			return err
		}
	}
	return err
}

// NotingNoIndex returns db such that an index that IAVL makes there is believed by no later process.
func NotingNoIndex(db appdb.DB) (appdb.DB, error) {
	notes, err := indexNotes(db)
	return unnotedDB{db, notes}, err
}

func indexNotes(db appdb.DB) (map[string]bool, error) {
	height := rootmulti.GetLatestVersion(db)
	if height == 0 {
		return nil, nil
	}
	committed, err := cosmos.NewRootStore(db, log.NewNopLogger()).GetCommitInfo(height)
	if err != nil {
		return nil, err
	}
	notes := map[string]bool{}
	for _, info := range committed.StoreInfos {
		notes[string(storePrefix(info.Name))+indexNote] = true
	}
	return notes, nil
}

type unnotedDB struct {
	appdb.DB
	notes map[string]bool
}

func (d unnotedDB) NewBatch() appdb.Batch { return unnotedBatch{d.DB.NewBatch(), d.notes} }

func (d unnotedDB) NewBatchWithSize(size int) appdb.Batch {
	return unnotedBatch{d.DB.NewBatchWithSize(size), d.notes}
}

type unnotedBatch struct {
	appdb.Batch
	notes map[string]bool
}

func (b unnotedBatch) Set(key, value []byte) error {
	if b.notes[string(key)] {
		return b.Delete(key)
	}
	return b.Batch.Set(key, value)
}
