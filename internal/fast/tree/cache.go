package tree

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

const cacheShards = 16

// A form is one in which the cache may have a chunk.
type form uint8

const (
	asPage    form = iota
	asBase         // the whole chunk as it is stored, but not compressed
	asExcerpt      // see [excerpt]
)

// cache keeps what has been used lately, within a bound in bytes.
type cache struct {
	shardLimit atomic.Int64
	shards     [cacheShards]cacheShard
}

// A cacheShard is a clock: to make room, its hand goes round and takes a life from each entry.
type cacheShard struct {
	sync.Mutex
	entries      []entry
	places       map[int64]int32 // by key
	hand         int
	bytes        int64
	hits, misses int64
}

type entry struct {
	label
	lives uint8
	page  *page
	bytes []byte
}

// A label tells a chunk from a dead one, whose room it may have been given.
type label struct {
	extent
	name uint32 // how its hash begins, unless it is a base
	form form
}

func (at address) as(f form) label {
	if f == asBase {
		return label{at.whole(), 0, f}
	}
	return label{at.extent, binary.BigEndian.Uint32(at.hash[:]), f}
}

func (l label) key() int64 { return l.offset<<2 | int64(l.form) }

func (e *entry) memoryBytes() int64 {
	const own = 128
	if e.page != nil {
		return own + e.page.memoryBytes()
	}
	return own + int64(cap(e.bytes))
}

// revive favours what saves most for its size. Most data chunks of a large state are read for one payment, and never again.
func (e *entry) revive() {
	if e.lives = 1; e.form == asExcerpt || e.page != nil && e.page.isIndex() {
		e.lives = 6
	}
}

func newCache(limitBytes int64) *cache {
	c := &cache{}
	c.setLimit(limitBytes)
	for i := range c.shards {
		c.shards[i].places = map[int64]int32{}
	}
	return c
}

func (c *cache) eachShard(do func(*cacheShard)) {
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		do(s)
		s.Unlock()
	}
}

func (c *cache) setLimit(bytes int64) {
	if limit := max(0, bytes) / cacheShards; c.shardLimit.Swap(limit) > limit {
		c.eachShard(func(s *cacheShard) { s.trim(limit) })
	}
}

func (s *cacheShard) trim(limit int64) {
	for ; s.bytes > limit; s.hand++ {
		if s.hand >= len(s.entries) {
			s.hand = 0
		}
		if e := &s.entries[s.hand]; e.lives > 0 {
			e.lives--
		} else {
			s.drop(e.key())
		}
	}
}

// drop moves the last entry into the gap.
func (s *cacheShard) drop(key int64) {
	i, found := s.places[key]
	if !found {
		return
	}
	last := len(s.entries) - 1
	s.bytes -= s.entries[i].memoryBytes()
	s.entries[i], s.places[s.entries[last].key()] = s.entries[last], i
	s.entries = slices.Delete(s.entries, last, last+1)
	delete(s.places, key)
}

func (c *cache) lock(l label) *cacheShard {
	s := &c.shards[l.checksum%cacheShards]
	s.Lock()
	return s
}

// get returns nothing if it lacks the chunk in that form.
func (c *cache) get(l label) (*page, []byte) {
	s := c.lock(l)
	defer s.Unlock()
	if i, found := s.places[l.key()]; found && s.entries[i].label == l {
		s.hits++
		s.entries[i].revive()
		return s.entries[i].page, s.entries[i].bytes
	}
	return nil, nil
}

// fill is add for what had to be read from the disk.
func (c *cache) fill(e entry) {
	s := c.lock(e.label)
	s.misses++
	s.Unlock()
	c.add(e)
}

func (c *cache) add(e entry) {
	s := c.lock(e.label)
	defer s.Unlock()
	s.drop(e.key())
	e.revive()
	s.places[e.key()], s.entries = int32(len(s.entries)), append(s.entries, e)
	s.bytes += e.memoryBytes()
	s.trim(c.shardLimit.Load())
}

func (c *cache) remove(l label) {
	s := c.lock(l)
	defer s.Unlock()
	s.drop(l.key())
}

func (c *cache) removeForms(at *address, forms ...form) {
	if at.length == 0 { // it is folded, and on no disk
		return
	}
	for _, f := range forms {
		c.remove(at.as(f))
	}
}

// keepOnly drops dead chunks, which would otherwise fill the cache of even the smallest chain.
func (c *cache) keepOnly(alive func(extent) bool) {
	for e := range c.all {
		if !alive(e.extent) {
			c.remove(e.label)
		}
	}
}

// all holds no lock as it yields. It goes backwards, so it misses none that is moved meanwhile.
func (c *cache) all(yield func(entry) bool) {
	var some [256]entry
	for i := range c.shards {
		s := &c.shards[i]
		for left := -1; left != 0; {
			s.Lock()
			if left < 0 || left > len(s.entries) {
				left = len(s.entries)
			}
			count := copy(some[:], s.entries[max(0, left-len(some)):left])
			s.Unlock()
			left -= count
			for _, e := range some[:count] {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// hasRoom asks one shard, since they fill alike.
func (c *cache) hasRoom() bool {
	s := c.lock(label{})
	defer s.Unlock()
	return s.bytes < c.shardLimit.Load()*63/64
}

func (c *cache) usage() (bytes, hits, misses int64) {
	c.eachShard(func(s *cacheShard) { bytes, hits, misses = bytes+s.bytes, hits+s.hits, misses+s.misses })
	return bytes, hits, misses
}
