package txindex

import (
	"cmp"
	"context"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
)

// mostKVMatches bounds the memory of a search by CometBFT's code, which holds an entry for each event that meets any one condition.
const mostKVMatches = 500_000

// frugally runs a search again if one condition was too wide, and another has since narrowed it.
func frugally[T any](ctx context.Context, x *KV, search func(dbm.DB) ([]T, error)) ([]T, error) {
	db := &frugalDB{DB: x.db, most: x.mostMatches, ended: ctx.Err}
	for {
		db.cut, db.narrowed = false, false
		found, err := search(db)
		switch err = cmp.Or(context.Cause(ctx), err); { // CometBFT gives what it has so far, with no error, once ctx ends
		case err != nil:
			return nil, err
		case !db.cut:
			return found, nil
		case !db.narrowed:
			return nil, fmt.Errorf("more than %d events in the blocks that CometBFT indexed meet one of the conditions: narrow the search, by height for instance", db.most)
		}
	}
}

// frugalDB is for one search. CometBFT has an iterator for each condition in turn, and reads the values only of the keys that meet it.
// A value names a transaction or a block, and a match meets every condition. So later iterators may skip the values that an earlier one did not keep.
type frugalDB struct {
	dbm.DB
	most  int
	ended func() error

	candidates map[string]bool // nil until a condition has been read to its end
	// cut says that an iterator has stopped early, and narrowed that there have been fewer candidates since the first did.
	cut, narrowed bool
}

// Get does not spend time on results that will be dropped.
func (db *frugalDB) Get(key []byte) ([]byte, error) {
	if db.cut {
		return []byte{}, nil
	}
	return db.DB.Get(key)
}

func (db *frugalDB) Iterator(start, end []byte) (dbm.Iterator, error) {
	entries, err := db.DB.Iterator(start, end)
	if err != nil {
		return nil, err
	}
	i := &frugalIterator{Iterator: entries, db: db, kept: map[string]bool{}}
	i.skip()
	return i, nil
}

type frugalIterator struct {
	dbm.Iterator
	db   *frugalDB
	kept map[string]bool
	read int
	cut  bool
}

func (i *frugalIterator) Valid() bool { return !i.cut && i.Iterator.Valid() }

func (i *frugalIterator) Next() {
	i.Iterator.Next()
	i.cut = i.read > i.db.most
	i.skip()
}

func (i *frugalIterator) skip() {
	for i.db.candidates != nil && i.Valid() && !i.db.candidates[string(i.Iterator.Value())] {
		i.Iterator.Next()
		i.cut = i.db.ended() != nil
	}
}

func (i *frugalIterator) Value() []byte {
	value := i.Iterator.Value()
	i.read++
	i.kept[string(value)] = true
	return value
}

func (i *frugalIterator) Close() error {
	if db := i.db; i.cut {
		db.cut = true
	} else if !i.Valid() && (db.candidates == nil || len(i.kept) < len(db.candidates)) {
		db.candidates, db.narrowed = i.kept, db.cut
	}
	return i.Iterator.Close()
}
