package multistore

import (
	"hash/maphash"
	"sync"
)

// readAhead keeps what other cores have read of a tree, so that the one that executes a block need not descend it again.
// They cannot use the block's cache for that, which holds its one lock while it reads.
type readAhead [8]struct {
	sync.Mutex
	values map[string][]byte
}

var readAheadSeed = maphash.MakeSeed()

func (r *readAhead) get(key []byte) (value []byte, known bool) {
	shard := &r[maphash.Bytes(readAheadSeed, key)%uint64(len(r))]
	shard.Lock()
	defer shard.Unlock()
	value, known = shard.values[string(key)]
	return value, known
}

func (r *readAhead) put(key, value []byte) {
	shard := &r[maphash.Bytes(readAheadSeed, key)%uint64(len(r))]
	shard.Lock()
	defer shard.Unlock()
	if shard.values == nil {
		shard.values = map[string][]byte{}
	}
	shard.values[string(key)] = value
}

// ReadAhead returns a key's value in the tree, whatever has been written to the cache. Any number of goroutines may call it at once.
// If it fails it panics, but does not stop the node: the block will meet the same.
func (c *blockCache) ReadAhead(key []byte) []byte {
	value, known := c.readEarlier(key)
	if known || c.parent.reader == nil {
		return value
	}
	value, err := c.parent.reader.Get(key)
	if err != nil {
		panic(err)
	}
	c.ahead.put(key, value)
	return value
}

// readEarlier knows nothing once anyone has begun to write to the tree.
func (c *blockCache) readEarlier(key []byte) (value []byte, known bool) {
	value, known = c.ahead.get(key)
	return value, known && c.parent.writes.Load() == c.writesAtFirst
}
