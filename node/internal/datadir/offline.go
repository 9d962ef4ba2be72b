package datadir

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"cosmossdk.io/store/snapshots"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// These are the node's checks, for a command that uses its data while it is stopped. They condemn nothing: that is for the node, which may have nobody to mend it.

// CheckBeforeOpening must come before anything else opens these entries, since LevelDB would drop the damaged part of a journal,
// and give the rest good checksums. Like a start, it cuts off a write that was torn.
func (d *Data) CheckBeforeOpening(levelDB bool, entries ...string) error {
	for _, entry := range entries {
		if err := d.checkUnused(entry, levelDB); isDamage(err) {
			return Damage{entry, err}
		} else if err != nil {
			return fmt.Errorf("%s: %w", entry, err)
		}
	}
	return nil
}

// checkUnused tries LevelDB's lock, since a stock node does not take [Data.Lock], and the write that it is making would pass for a torn one.
func (d *Data) checkUnused(entry string, levelDB bool) error {
	dir := d.Path(entry)
	if entry == Snapshots {
		dir = d.Path(entry, "metadata.db")
	}
	if !exists(dir) {
		return nil
	}
	if levelDB {
		lock, err := storage.OpenFile(dir, true)
		if err != nil {
			return fmt.Errorf("stop any node that is using it: %w", err)
		}
		_ = lock.Close()
	}
	return d.check(entry, levelDB)
}

// CheckState reads all of a height in stock IAVL, or of the latest if that is not above zero. Whatever
// lists IAVL's keys takes a node that is damaged, missing or pruned for the end.
func (d *Data) CheckState(backend appdb.BackendType, height int64) error {
	return d.readApplication(backend, func(db appdb.DB) error { return findHoleAt(db, height, true) })
}

// CheckEveryHeight reads the whole of the application's database.
func (d *Data) CheckEveryHeight(backend appdb.BackendType) error {
	return d.readApplication(backend, func(db appdb.DB) error {
		entries, err := db.Iterator(nil, nil)
		if err != nil {
			return err
		}
		defer entries.Close()
		for entries.Valid() {
			entries.Next()
		}
		return entries.Error()
	})
}

func (d *Data) readApplication(backend appdb.BackendType, read func(appdb.DB) error) error {
	if !d.Has(Application) {
		return nil
	}
	db, err := appdb.NewDB(applicationDB, backend, d.dir)
	if err == nil {
		defer db.Close()
		if _, err = db.Get([]byte(heightNote)); err == nil { // at which the SDK would panic
			err = read(db)
		}
	}
	if isDamage(err) {
		return Damage{Application, err}
	}
	return err
}

// CheckSnapshot holds a snapshot's chunks against their hashes, as the SDK does only with those of a peer. It passes one that is absent.
func (d *Data) CheckSnapshot(backend appdb.BackendType, height uint64, format uint32) error {
	if !d.Has(Snapshots) {
		return nil
	}
	db, err := appdb.NewDB("metadata", backend, d.Path(Snapshots))
	if err != nil {
		return err
	}
	defer db.Close()
	store, err := snapshots.NewStore(db, d.Path(Snapshots))
	if err != nil {
		return err
	}
	snapshot, err := store.Get(height, format)
	if snapshot == nil {
		return err
	}
	for index, want := range snapshot.Metadata.ChunkHashes {
		chunk, err := os.ReadFile(store.PathChunk(height, format, uint32(index)))
		if err != nil {
			return err
		}
		if hash := sha256.Sum256(chunk); !bytes.Equal(hash[:], want) {
			return Damage{Snapshots, fmt.Errorf("chunk %d of height %d is %w", index, height, errDamaged)}
		}
	}
	return nil
}

// Strict returns db such that a read that fails is a panic. IAVL would take it for an absent key, or for the end of a range.
func Strict(db appdb.DB) appdb.DB { return strictDB{db} }

type strictDB struct{ appdb.DB }

func mustHaveRead(err error) error {
	if err != nil && !errors.Is(err, leveldb.ErrClosed) { // nobody waits for IAVL's goroutines
		panic(fmt.Errorf("%s cannot be read: %w", Application, err))
	}
	return err
}

func (s strictDB) Get(key []byte) ([]byte, error) {
	value, err := s.DB.Get(key)
	return value, mustHaveRead(err)
}

func (s strictDB) Has(key []byte) (bool, error) {
	has, err := s.DB.Has(key)
	return has, mustHaveRead(err)
}

func (s strictDB) Iterator(start, end []byte) (appdb.Iterator, error) {
	return iterate(mustHaveRead, s.DB.Iterator, start, end)
}

func (s strictDB) ReverseIterator(start, end []byte) (appdb.Iterator, error) {
	return aStepBehind(iterate(mustHaveRead, s.DB.ReverseIterator, start, end))
}
