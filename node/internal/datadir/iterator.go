package datadir

import (
	"bytes"

	cometdb "github.com/cometbft/cometbft-db"
)

// iterate opens an iterator that shows each failed read to check.
func iterate[I cometdb.Iterator](check func(error) error, open func(start, end []byte) (I, error), start, end []byte) (cometdb.Iterator, error) {
	switch inner, err := open(start, end); {
	case err == nil:
		return checkedIterator{inner, check}, nil
	case start != nil && len(start) == 0, end != nil && len(end) == 0: // which is the reader's own mistake
		return nil, err
	default:
		return nil, check(err)
	}
}

type checkedIterator struct {
	cometdb.Iterator
	check func(error) error
}

// Valid is where a failed read would pass for the end of the range.
func (i checkedIterator) Valid() bool {
	if i.Iterator.Valid() {
		return true
	}
	_ = i.check(i.Error())
	return false
}

// aStepBehind gives an entry of a reverse iterator only once the next has been read. Going backwards, goleveldb meets a key's oldest
// value first. If a read fails before it has met the newest, it gives the old one, and keeps the error for the next step.
func aStepBehind(ahead cometdb.Iterator, err error) (cometdb.Iterator, error) {
	if err != nil {
		return nil, err
	}
	behind := &trailingIterator{Iterator: ahead}
	behind.Next()
	return behind, nil
}

type trailingIterator struct {
	cometdb.Iterator
	valid      bool
	key, value []byte
}

func (i *trailingIterator) Valid() bool   { return i.valid }
func (i *trailingIterator) Key() []byte   { return i.key }
func (i *trailingIterator) Value() []byte { return i.value }

func (i *trailingIterator) Next() {
	if i.valid = i.Iterator.Valid(); !i.valid {
		return
	}
	i.key, i.value = bytes.Clone(i.Iterator.Key()), bytes.Clone(i.Iterator.Value())
	i.Iterator.Next()
	i.valid = i.Iterator.Valid() || i.Error() == nil
}
