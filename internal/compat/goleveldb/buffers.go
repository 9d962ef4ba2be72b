package goleveldb

import (
	"errors"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/comparer"
	"github.com/syndtr/goleveldb/leveldb/memdb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/internal/compat/internal/private"
)

const (
	leastBuffer = opt.MiB
	// bufferLife is how long a write buffer should last, at the rate that filled the one before.
	bufferLife = 30 * time.Second
)

// sizingBuffers has write buffers follow the load. goleveldb makes each at its full size, and keeps a spare.
// It creates a journal just before it takes the next buffer from its pool, so that is when one is put there.
type sizingBuffers struct {
	storage.Storage
	largest int

	// Only goleveldb's one writer uses these, once it is open.
	pool  chan *memdb.DB
	order comparer.BasicComparer
	size  int
	since time.Time
}

// sizeBuffers takes the options' write buffer for the largest.
func sizeBuffers(on storage.Storage, options *opt.Options) (*sizingBuffers, *opt.Options) {
	var least opt.Options
	if options != nil {
		least = *options
	}
	least.WriteBuffer = min(options.GetWriteBuffer(), leastBuffer)
	least.DisableLargeBatchTransaction = true // which would take any batch above the least size, and waits for a table
	return &sizingBuffers{Storage: on, largest: options.GetWriteBuffer(), size: least.WriteBuffer, since: time.Now()}, &least
}

func (s *sizingBuffers) attach(db *leveldb.DB) error {
	pool, noPool := private.Field[chan *memdb.DB](db, "memPool")
	order, noOrder := private.Field[comparer.BasicComparer](db, "mem", "DB", "cmp")
	usual, noUsual := private.Field[int](db, "s", "o", "Options", "WriteBuffer")
	if err := errors.Join(noPool, noOrder, noUsual); err != nil {
		return err
	}
	s.pool, s.order, *usual = *pool, *order, s.largest // only a buffer of that size is used again
	return nil
}

func (s *sizingBuffers) Create(file storage.FileDesc) (storage.Writer, error) {
	if file.Type == storage.TypeJournal && s.pool != nil {
		wanted := float64(s.size) * float64(bufferLife) / float64(max(1, time.Since(s.since)))
		s.size, s.since = int(min(max(wanted, leastBuffer), float64(s.largest))), time.Now()
		s.offer()
	}
	return s.Storage.Create(file)
}

func (s *sizingBuffers) offer() {
	defer func() { _ = recover() }() // a database that is closing closes its pool, without waiting for the writer
	var buffer *memdb.DB
	select {
	case buffer = <-s.pool:
	default:
	}
	if buffer == nil || buffer.Capacity() != s.size {
		buffer = memdb.New(s.order, s.size)
	}
	select {
	case s.pool <- buffer:
	default: // one of the largest has just come back
	}
}
