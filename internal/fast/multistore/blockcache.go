package multistore

import (
	"bytes"
	"slices"
	"sync"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

// newBlockCache returns the SDK's cache over anything but a tree.
func newBlockCache(parent types.KVStore) types.CacheKVStore {
	if store, ok := parent.(*kvStore); ok {
		return &blockCache{parent: store, places: map[string]int32{}}
	}
	return cachekv.NewStore(parent)
}

// blockCache behaves as the SDK's cache does. But it hands a tree all its writes at once, and can have it work on them beforehand.
type blockCache struct {
	parent *kvStore

	mu     sync.Mutex
	places map[string]int32
	cells  []cell
	// ordered has the writes that an iterator has needed, and unordered lists the others.
	ordered   *cachekv.Store
	unordered []int32
	iterators int
	prepared  *tree.Prepared // nil after any write
}

// A cell has a nil value if its key is absent, or deleted.
type cell struct {
	key                string
	value              []byte
	written, unordered bool
}

func (c *blockCache) add(key, value []byte) int32 {
	const busy = 256 // keys, from which on it is likely to have as many as the last block
	if count := int(c.parent.lastCached.Load()); len(c.cells) == busy && count > busy {
		c.places, c.cells = make(map[string]int32, count), slices.Grow(c.cells, count)
		for i := range c.cells {
			c.places[c.cells[i].key] = int32(i)
		}
	}
	place := int32(len(c.cells))
	c.cells = append(c.cells, cell{key: string(key), value: value})
	c.places[c.cells[place].key] = place
	return place
}

func (c *blockCache) Get(key []byte) []byte {
	types.AssertValidKey(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if place, found := c.places[string(key)]; found {
		return c.cells[place].value
	}
	value := c.parent.Get(key)
	c.add(key, value)
	return value
}

// ReadAhead returns a key's value in the tree, whatever has been written to the cache, and makes the next read of it quick.
// Any number of goroutines may call it at once. If it fails it panics, but does not stop the node: the block will meet the same.
func (c *blockCache) ReadAhead(key []byte) []byte {
	if c.parent.reader == nil {
		return nil
	}
	value, err := c.parent.reader.Get(key)
	if err != nil {
		panic(err)
	}
	return value
}

func (c *blockCache) Has(key []byte) bool { return c.Get(key) != nil }

func (c *blockCache) Set(key, value []byte) {
	types.AssertValidKey(key)
	types.AssertValidValue(value)
	c.put(key, value)
}

func (c *blockCache) Delete(key []byte) {
	types.AssertValidKey(key)
	c.put(key, nil)
}

func (c *blockCache) put(key, value []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, found := c.places[string(key)]
	if !found {
		place = c.add(key, nil)
	}
	cell := &c.cells[place]
	if !cell.unordered {
		c.unordered = append(c.unordered, place)
	}
	cell.value, cell.written, cell.unordered, c.prepared = value, true, true, nil
}

// edits are in the order of their keys.
func (c *blockCache) edits() []tree.Edit {
	size := 0
	for i := range c.cells {
		size += len(c.cells[i].key)
	}
	edits, keys := make([]tree.Edit, 0, len(c.unordered)), make([]byte, 0, size)
	for i := range c.cells {
		if cell := &c.cells[i]; cell.written {
			keys = append(keys[len(keys):], cell.key...)
			edits = append(edits, tree.Edit{Key: slices.Clip(keys), Value: cell.value})
		}
	}
	slices.SortFunc(edits, func(a, b tree.Edit) int { return bytes.Compare(a.Key, b.Key) })
	return edits
}

func (c *blockCache) prepare() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if edits := c.edits(); len(edits) > 0 && c.parent.writer != nil {
		c.prepared = c.parent.writer.Prepare(edits)
	}
}

// preparedWrite also reports whether the cache has no other. A store that has failed must give no app hash: see [Store.fail].
func (c *blockCache) preparedWrite() (_ *tree.Prepared, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if owner := c.parent.owner; owner == nil || owner.failure.Load() != nil {
		return nil, false
	}
	return c.prepared, c.prepared != nil || !slices.ContainsFunc(c.cells, func(c cell) bool { return c.written })
}

func (c *blockCache) Write() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var edits []tree.Edit
	if c.prepared == nil || !c.parent.writable().Adopt(c.prepared) {
		edits = c.edits()
	}
	const mostExpected = 1 << 16
	c.parent.lastCached.Store(int32(min(len(c.cells), mostExpected)))
	c.places, c.cells, c.ordered, c.unordered, c.prepared = map[string]int32{}, nil, nil, nil, nil
	if len(edits) > 0 {
		c.parent.check(c.parent.writable().Write(edits))
	}
}

func (c *blockCache) Iterator(start, end []byte) types.Iterator {
	return c.order(start, end).Iterator(start, end)
}

func (c *blockCache) ReverseIterator(start, end []byte) types.Iterator {
	return c.order(start, end).ReverseIterator(start, end)
}

// order gives the SDK's cache the writes within a range. If it is asked often it gives it all, so as not to look through them again.
func (c *blockCache) order(start, end []byte) *cachekv.Store {
	const often = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.iterators++; c.ordered == nil {
		c.ordered = cachekv.NewStore(c.parent)
	}
	c.unordered = slices.DeleteFunc(c.unordered, func(place int32) bool {
		cell := &c.cells[place]
		if c.iterators > often || cell.key >= string(start) && (len(end) == 0 || cell.key < string(end)) {
			if cell.value == nil {
				c.ordered.Delete([]byte(cell.key))
			} else {
				c.ordered.Set([]byte(cell.key), cell.value)
			}
			cell.unordered = false
		}
		return !cell.unordered
	})
	return c.ordered
}

func (c *blockCache) GetStoreType() types.StoreType { return c.parent.GetStoreType() }
func (c *blockCache) CacheWrap() types.CacheWrap    { return cachekv.NewStore(c) }
