package tree

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options may all be left zero.
type Options struct {
	// MemoryBytes bounds the cache, the changes since the last checkpoint and the recent versions together. The changes of
	// a single version come on top. The default is 1.5 GiB; a small state uses little of it.
	MemoryBytes int64
	// CheckpointInterval puts checkpoints at its multiples, so that nodes have the same ones to serve. A busy chain passes
	// over up to three in four, so a restart replays up to four times this many versions. The default is 100.
	CheckpointInterval int64
	// KeepRecent is how many versions before the latest stay readable. Zero keeps all.
	KeepRecent int64
	// KeepChangesets is how long they stay for peers after the store has no more use for them, within keptLogBytes.
	KeepChangesets time.Duration
	// Lent, if set, says how much the cache and the changes may have just now on top of MemoryBytes.
	// If it is negative, the cache shrinks and checkpoints come sooner, but commits wait no sooner.
	Lent func() int64
	// OnDamage is told of any damage that is found, in the background too. It must not wait for the store.
	OnDamage func(error)
}

func (o Options) withDefaults() Options {
	o.MemoryBytes = cmp.Or(max(o.MemoryBytes, 0), 3<<29)
	o.CheckpointInterval = cmp.Or(max(o.CheckpointInterval, 0), 100)
	return o
}

func (o Options) lent() int64 {
	if o.Lent == nil {
		return 0
	}
	return o.Lent()
}

func (o Options) unsavedBytes() int64 { return (o.MemoryBytes + max(0, o.lent())) * 3 / 4 }
func (o Options) historyBytes() int64 { return o.MemoryBytes / 8 }

// worthKeepingBytes is how much change checkpoints aim to stay within.
func (o Options) worthKeepingBytes() int64 { return (o.MemoryBytes + o.lent()) * 3 / 4 }

// cacheBytes gives way to unsaved changes.
func (o Options) cacheBytes(unsaved int64) int64 {
	return max(o.MemoryBytes/8, o.lent()+min(o.MemoryBytes*5/8, o.MemoryBytes-o.historyBytes()-min(unsaved, o.unsavedBytes())))
}

// report passes an error on, and tells OnDamage if it is damage.
func (o Options) report(err error) error {
	if o.OnDamage != nil && errors.Is(err, ErrDamaged) {
		o.OnDamage(err)
	}
	return err
}

// DB is a set of named trees that are committed together. One goroutine writes; everything else is safe beside it.
type DB struct {
	options Options
	dir     folder
	chunks  *chunks
	log     *changeLog
	closing chan struct{}

	// What a reader needs to tell damage from a chunk that is rightly gone: see tenure.
	forwardings  atomic.Int64
	committed    atomic.Bool // by this process
	rollbacks    atomic.Int64
	unbrokenFrom atomic.Int64 // no checkpoint from this version on has been pruned

	// writing is held by whatever makes or unmakes a version. It is taken first, then any Tree's mu, then mu.
	writing sync.Mutex

	mu             sync.Mutex
	changed        *sync.Cond // of the checkpointer
	trees          map[string]*Tree
	initialVersion int64
	keepRecent     int64
	history        history
	checkpoints    []*checkpoint // ascending
	checkpointer   checkpointer
	failure        error // after a write has failed, what the disk holds is known only to the next Open

	rebuilt rebuiltViews
	reads   recentReads
}

// Open creates a store, or recovers one to its last commit. It fails with ErrDamaged or ErrImporting if it cannot.
func Open(path string, options Options) (*DB, error) {
	dir, err := lockFolder(path)
	if err != nil {
		return nil, err
	}
	return open(dir, options)
}

func open(dir folder, options Options) (*DB, error) {
	db := &DB{
		options: options.withDefaults(), dir: dir, closing: make(chan struct{}),
		trees: map[string]*Tree{}, initialVersion: 1, keepRecent: options.KeepRecent,
	}
	db.changed = sync.NewCond(&db.mu)
	if err := db.recover(); err != nil {
		return nil, errors.Join(db.report(err), db.Close())
	}
	return db, nil
}

func (db *DB) recover() error {
	names, err := db.dir.list()
	if err != nil {
		return err
	}
	if slices.Contains(names, receiptsName) {
		return ErrImporting
	}
	if db.chunks, err = openChunks(db.dir, db.options.cacheBytes(0)); err != nil {
		return err
	}
	if err := db.dir.sync(); err != nil {
		return err
	}
	if db.log, err = openLog(db.dir, names, db.options.CheckpointInterval); err != nil {
		return err
	}
	for _, version := range versionsNamed(checkpointPrefix, names) {
		c, err := readCheckpoint(db.dir, version)
		if err != nil {
			return err
		}
		db.checkpoints = append(db.checkpoints, c)
	}
	if len(db.checkpoints) > 0 {
		db.unbrokenFrom.Store(db.checkpoints[0].version)
		return db.resume()
	}
	if len(db.log.segments) > 0 {
		return damaged("there is a log, but no checkpoint")
	}
	return db.chunks.keepOnly(nil)
}

// viewsAfterRestart is how many of the last versions are hashed as the log is replayed, and so are ready for queries.
const viewsAfterRestart = 8

// resume loads the last checkpoint and replays the log from there.
func (db *DB) resume() error {
	base := db.checkpoints[len(db.checkpoints)-1]
	f, err := base.forest(db.chunks)
	if err != nil {
		return err
	}
	db.mu.Lock()
	db.history, db.checkpointer = history{}, checkpointer{}
	db.history.add(f.view(base.version, db.tenure(base.version)), nil, db.options.historyBytes())
	db.mu.Unlock()
	db.resetTrees()
	db.chunks.loans.outlasting(maxVersion) // any are of versions that have been rolled back

	var pending memoryCost
	for version, last := base.version+1, db.log.last(); version <= last; version++ {
		seal := version > last-viewsAfterRestart || version%db.options.CheckpointInterval == 0 ||
			pending.grown > db.options.unsavedBytes()/2
		var cost memoryCost
		db.chunks.loans.take(func() []*loan {
			cost, err = f.replay(db, scope{}, version, seal)
			return cost.loans
		})
		if errors.Is(err, ErrNoVersion) {
			return damaged("the log lacks version %d", version)
		} else if err != nil {
			return err
		}
		if pending.add(cost); seal {
			if err := db.makeRoom(); err != nil {
				return err
			}
			db.publish(draft{forest: f, version: version, cost: pending})
			pending = memoryCost{}
		}
	}
	return nil
}

func (db *DB) tenure(version int64) tenure {
	return tenure{db: db, version: version, rollbacks: db.rollbacks.Load()}
}

func (db *DB) report(err error) error { return db.options.report(err) }

// fail stops all further writing.
func (db *DB) fail(err error) error {
	db.mu.Lock()
	db.failure = cmp.Or(db.failure, err)
	db.mu.Unlock()
	return db.report(err)
}

// Close abandons any checkpoint under way. Every commit is already durable.
func (db *DB) Close() error {
	db.writing.Lock()
	defer db.writing.Unlock()
	select {
	case <-db.closing:
		return nil
	default:
	}
	close(db.closing)
	db.mu.Lock()
	db.failure = errClosed
	db.awaitCheckpointer()
	db.mu.Unlock()

	var errs []error
	if db.log != nil {
		errs = append(errs, db.log.close())
	}
	if db.chunks != nil {
		errs = append(errs, db.chunks.file.Close())
	}
	return errors.Join(append(errs, db.dir.close())...)
}

// Latest names the last committed version. That is 0 in an empty store.
func (db *DB) Latest() Manifest { return db.latest().Manifest() }

func (db *DB) latest() *View {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.history.latest()
}

// SetInitialVersion sets the number of an empty store's first version, before anything is written to it.
func (db *DB) SetInitialVersion(version int64) error {
	db.writing.Lock()
	defer db.writing.Unlock()
	if version < 1 || version > maxVersion || db.latest().version != 0 {
		return fmt.Errorf("the initial version cannot be set to %d at version %d", version, db.latest().version)
	}
	trees := db.lockTrees()
	defer trees.unlock()
	for _, t := range trees {
		if t.root != nil && t.editor.version != version {
			return fmt.Errorf("the initial version cannot be changed: tree %s has been written to", t.name)
		}
	}
	for _, t := range trees {
		t.editor.version = version
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.initialVersion = version
	return nil
}

// SetKeepRecent changes Options.KeepRecent. Disk is freed at the next checkpoint.
func (db *DB) SetKeepRecent(versions int64) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.keepRecent = versions
}

// Stats are for metrics and benchmarks.
type Stats struct {
	FileBytes    int64 // the length of the chunk file
	FreeBytes    int64 // room in it that will be used again
	WrittenBytes int64 // of chunks, since Open
	CacheBytes   int64
	CacheHits    int64
	CacheMisses  int64
	UnsavedBytes int64 // memory held by changes that no checkpoint has yet
	HistoryBytes int64 // memory held by recent versions
	Checkpoints  int
	Saving       bool // a checkpoint is under way
}

// Stats measures the store.
func (db *DB) Stats() (s Stats) {
	s.FileBytes, s.FreeBytes, s.WrittenBytes = db.chunks.usage()
	s.CacheBytes, s.CacheHits, s.CacheMisses = db.chunks.cache.usage()
	db.mu.Lock()
	defer db.mu.Unlock()
	s.UnsavedBytes, s.HistoryBytes, s.Checkpoints = db.checkpointer.unsaved(), db.history.bytes, len(db.checkpoints)
	s.Saving = db.checkpointer.running
	return s
}
