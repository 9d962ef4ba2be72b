package datadir

import (
	cometdb "github.com/cometbft/cometbft-db"
	appdb "github.com/cosmos/cosmos-db"
)

// This file shows each error of a database to database.check. CometBFT and the
// SDK have interfaces that are the same but for their names, hence two wrappers.

type keyValues interface {
	Get(key []byte) ([]byte, error)
	Has(key []byte) (bool, error)
	Set(key, value []byte) error
	SetSync(key, value []byte) error
	Delete(key []byte) error
	DeleteSync(key []byte) error
}

type checked struct {
	inner keyValues
	db    *database
}

func (c checked) Get(key []byte) ([]byte, error) {
	value, err := c.inner.Get(key)
	if len(key) == 0 { // which is the reader's own mistake
		return value, err
	}
	return value, c.db.checkRead(err)
}

func (c checked) Has(key []byte) (bool, error) {
	has, err := c.inner.Has(key)
	if len(key) == 0 {
		return has, err
	}
	return has, c.db.check(err)
}

// A write fails when compaction has met damage.
func (c checked) Set(key, value []byte) error { return c.db.checkWrite(c.inner.Set(key, value)) }
func (c checked) SetSync(key, value []byte) error {
	return c.db.checkWrite(c.inner.SetSync(key, value))
}
func (c checked) Delete(key []byte) error     { return c.db.checkWrite(c.inner.Delete(key)) }
func (c checked) DeleteSync(key []byte) error { return c.db.checkWrite(c.inner.DeleteSync(key)) }

type cometDB struct {
	inner cometdb.DB
	checked
}

func (c cometDB) Iterator(start, end []byte) (cometdb.Iterator, error) {
	return iterate(c.db.check, c.inner.Iterator, start, end)
}

func (c cometDB) ReverseIterator(start, end []byte) (cometdb.Iterator, error) {
	return aStepBehind(iterate(c.db.check, c.inner.ReverseIterator, start, end))
}

// Close leaves the database open until [Data.Close]. CometBFT closes its stores without waiting for the
// goroutines that read them for peers, and those panic at any error.
func (c cometDB) Close() error { return nil }

func (c cometDB) NewBatch() cometdb.Batch         { return cometBatch{c.inner.NewBatch(), c.db} }
func (c cometDB) Compact(start, end []byte) error { return c.db.check(c.inner.Compact(start, end)) }
func (c cometDB) Print() error                    { return c.inner.Print() }
func (c cometDB) Stats() map[string]string        { return c.inner.Stats() }

type cometBatch struct {
	cometdb.Batch
	db *database
}

func (b cometBatch) Write() error     { return b.db.checkWrite(b.Batch.Write()) }
func (b cometBatch) WriteSync() error { return b.db.checkWrite(b.Batch.WriteSync()) }

type appDB struct {
	inner appdb.DB
	checked
}

func (a appDB) Iterator(start, end []byte) (appdb.Iterator, error) {
	return iterate(a.db.check, a.inner.Iterator, start, end)
}

func (a appDB) ReverseIterator(start, end []byte) (appdb.Iterator, error) {
	return aStepBehind(iterate(a.db.check, a.inner.ReverseIterator, start, end))
}

func (a appDB) Close() error {
	if a.db.data.keptOpen.Load() {
		return nil
	}
	return a.db.close()
}

func (a appDB) NewBatch() appdb.Batch { return appBatch{a.inner.NewBatch(), a.db} }
func (a appDB) NewBatchWithSize(size int) appdb.Batch {
	return appBatch{a.inner.NewBatchWithSize(size), a.db}
}
func (a appDB) Print() error             { return a.inner.Print() }
func (a appDB) Stats() map[string]string { return a.inner.Stats() }

type appBatch struct {
	appdb.Batch
	db *database
}

func (b appBatch) Write() error     { return b.db.checkWrite(b.Batch.Write()) }
func (b appBatch) WriteSync() error { return b.db.checkWrite(b.Batch.WriteSync()) }
