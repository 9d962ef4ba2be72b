package datadir

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	cometdb "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"
)

const (
	applicationDB = "application"
	// The scrub reads this much at a time.
	scrubStepBytes = 4 << 20
)

// database is what the wrappers of both kinds of database share.
type database struct {
	name   string
	inner  io.Closer
	data   *Data
	close  func() error
	closed atomic.Bool
}

// Report has the node act on damage.
func (d *Data) Report(damage Damage) {
	if damage.Entry != Chunked { // which is mended where it lies, and would keep the mark
		d.mark(damage.Entry)
	}
	d.onDamage(damage)
}

// opened returns the named database, opening it if it is not open.
func (d *Data) opened(name string, open func() (io.Closer, error)) (*database, error) {
	d.mu.Lock()
	db := d.open[name]
	d.mu.Unlock()
	if db != nil {
		return db, nil
	}
	db = &database{name: name, data: d}
	err := d.labelIfNew(name + ".db")
	if err != nil {
		return nil, err
	}
	own := d.Has(replacing) && d.isOwn(name+".db")
	isNewResults := name+".db" == Results && !d.holdsData(Results)
	if db.inner, err = open(); err != nil {
		return nil, db.reportDamage(openError(err))
	}
	if isNewResults {
		if err := d.markNewResults(); err != nil {
			return nil, errors.Join(err, db.inner.Close())
		}
	}
	if own {
		d.stamp(name + ".db")
	}
	db.close = sync.OnceValue(func() error {
		d.mu.Lock()
		delete(d.open, name)
		d.mu.Unlock()
		db.closed.Store(true)
		return db.inner.Close()
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[name] = db
	return db, nil
}

// CometDB is CometBFT's DBProvider. Those who ask for the same name share a database.
func (d *Data) CometDB(ctx *cmtconfig.DBContext) (cometdb.DB, error) {
	db, err := d.opened(ctx.ID, func() (io.Closer, error) { return openCometDB(ctx) })
	if err != nil {
		return nil, err
	}
	inner := db.inner.(cometdb.DB)
	return cometDB{inner, checked{inner, db}}, nil
}

// AppDB opens the application's database.
func (d *Data) AppDB(backend appdb.BackendType) (appdb.DB, error) {
	db, err := d.opened(applicationDB, func() (io.Closer, error) { return openAppDB(backend, d.dir) })
	if err != nil {
		return nil, err
	}
	inner := db.inner.(appdb.DB)
	return appDB{inner, checked{inner, db}}, nil
}

func (d *Data) databases() []*database {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.open))
}

func (d *Data) closeDatabases() {
	for _, db := range d.databases() {
		_ = db.close() // nothing is left to write: what matters was synced when it was written
	}
}

// Scrub reads every open LevelDB from end to end, using at most a quarter of a core.
func (d *Data) Scrub(ctx context.Context, rest func()) {
	for _, db := range d.databases() {
		level, ok := db.inner.(interface{ DB() *leveldb.DB })
		var from []byte
		for more := ok; more; {
			var err error
			if from, more, err = scrubStep(level.DB(), from); db.reportDamage(err) != nil {
				break
			}
			if rest(); ctx.Err() != nil {
				return
			}
		}
	}
}

// scrubStep reads a little, and says where to go on. One long iteration would
// keep every file that compaction has finished with.
func scrubStep(db *leveldb.DB, from []byte) (next []byte, more bool, err error) {
	entries := db.NewIterator(&util.Range{Start: from}, &opt.ReadOptions{DontFillCache: true})
	defer entries.Release()
	for read := 0; entries.Next(); read += len(entries.Key()) + len(entries.Value()) {
		if read >= scrubStepBytes {
			return slices.Clone(entries.Key()), true, nil
		}
	}
	return nil, false, entries.Error()
}
