package txindex

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
)

// Every key of the log begins with a height, and what is written next has a higher one. So LevelDB's
// tables do not overlap, and it moves them from level to level without rewriting them.
const (
	logPrefix = 'h'
	kindAt    = 9 // where a key has one of the kinds below

	pageKind, runKind, contentsKind = 1, 2, 3
)

func keyAt(height int64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), logPrefix), uint64(height))
}

func pageKey(at place) []byte {
	return binary.BigEndian.AppendUint16(append(keyAt(at.height), pageKind), at.page)
}

// contents say which postings are on the disk. The copy with the highest key holds.
type contents struct {
	// At is the height in its key. It never falls.
	At int64
	// Posted are the blocks whose postings are in the runs. Those of the pages around them are made again at a start.
	Posted Span
	// Earlier are more such blocks, from before a gap.
	Earlier spans
	// Runs are in the order of their making.
	Runs []run
	// Loose are runs that are half written or half deleted.
	Loose []run
	// Made counts all the runs that there have been.
	Made uint64
	// Lasting is set while a standard node has the log. Kept is the last block that one had: no other node prunes up to that.
	Lasting bool
	Kept    int64
	// Left is the last block before the latest gap, once [Reconcile] has let it stand.
	Left int64
}

func readContents(db dbm.DB) (c contents, found bool, _ error) {
	entries, err := db.ReverseIterator(keyAt(0), keyAt(math.MaxInt64))
	if err != nil {
		return c, false, err
	}
	for ; !found && entries.Valid(); entries.Next() {
		if found = entries.Key()[kindAt] == contentsKind; found {
			err = json.Unmarshal(entries.Value(), &c)
		}
	}
	return c, found, errors.Join(err, entries.Error(), entries.Close())
}

func (c contents) write(db dbm.DB) error {
	text, _ := json.Marshal(c) // it has nothing that can fail
	return db.SetSync(append(keyAt(c.At), contentsKind), text)
}

// TruncateAbove deletes from a log that is not open the blocks above a height. If it is interrupted, it can be run again.
// Their postings stay, and do no harm: what a posting leads to is matched against the query.
func TruncateAbove(db dbm.DB, height int64) error {
	c, found, err := readContents(db)
	if err != nil || !found {
		return err
	}
	if err := c.unpostAbove(db, height); err != nil {
		return err
	}
	return deleteRange(context.Background(), db, keyAt(height+1), keyAt(math.MaxInt64), func(key []byte) bool { return key[kindAt] == pageKind })
}

// unpostAbove has the postings of the blocks above a height made again.
func (c *contents) unpostAbove(db dbm.DB, height int64) error {
	if c.Posted.Last <= height {
		return nil
	}
	c.Posted, c.Earlier = Span{min(c.Posted.First, height+1), height}, c.Earlier.without(Span{height + 1, Unbounded})
	return c.write(db)
}

// lastHead returns the last block that is whole, or 0.
func lastHead(db dbm.DB) (height int64, _ error) {
	entries, err := db.ReverseIterator(keyAt(0), keyAt(math.MaxInt64))
	if err != nil {
		return 0, err
	}
	for ; height == 0 && entries.Valid(); entries.Next() {
		if at := int64(binary.BigEndian.Uint64(entries.Key()[1:])); slices.Equal(entries.Key(), pageKey(place{at, 0})) {
			height = at
		}
	}
	return height, errors.Join(entries.Error(), entries.Close())
}

// deleteRange goes upwards. No iterator is open as it writes, which would deadlock a database in memory.
func deleteRange(ctx context.Context, db dbm.DB, from, limit []byte, doomed func(key []byte) bool) error {
	const keysAtOnce = 2500 // LevelDB copies a batch over and over once it passes 3,000
	for from != nil && ctx.Err() == nil {
		entries, err := db.Iterator(from, limit)
		if err != nil {
			return err
		}
		var keys [][]byte
		for from = nil; from == nil && entries.Valid(); entries.Next() {
			if key := slices.Clone(entries.Key()); len(keys) == keysAtOnce {
				from = key
			} else if doomed(key) {
				keys = append(keys, key)
			}
		}
		if err := errors.Join(entries.Error(), entries.Close(), drop(db, keys)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func every([]byte) bool { return true }

// An appender writes values in their order, in batches of a moderate size. It keeps the first error.
type appender struct {
	db    dbm.DB
	batch dbm.Batch
	size  int
	err   error
}

func (a *appender) set(key, value []byte) {
	const batchBytes = 64 << 10
	if a.err != nil {
		return
	}
	if a.batch == nil {
		a.batch, a.size = a.db.NewBatch(), 0
	}
	if a.err, a.size = a.batch.Set(key, value), a.size+len(key)+len(value); a.size >= batchBytes {
		_ = a.flush() // it is kept
	}
}

func (a *appender) flush() error {
	if a.batch != nil {
		if a.err == nil {
			a.err = a.batch.Write()
		}
		a.err, a.batch = errors.Join(a.err, a.batch.Close()), nil
	}
	return a.err
}
