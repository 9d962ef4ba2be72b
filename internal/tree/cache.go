package tree

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const cacheShards = 16

// cache keeps the pages used most recently, within a bound in bytes.
type cache struct {
	shardLimit atomic.Int64
	shards     [cacheShards]cacheShard
}

type cacheShard struct {
	sync.Mutex
	pages        *simplelru.LRU[int64, *page] // by offset
	bytes        int64
	hits, misses int64
}

func newCache(limitBytes int64) *cache {
	c := &cache{}
	c.setLimit(limitBytes)
	for i := range c.shards {
		s := &c.shards[i]
		s.pages = must(simplelru.NewLRU(math.MaxInt, func(_ int64, p *page) { s.bytes -= p.memoryBytes() }))
	}
	return c
}

func (c *cache) setLimit(bytes int64) {
	limit := max(0, bytes) / cacheShards
	if c.shardLimit.Swap(limit) <= limit {
		return
	}
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		s.trim(limit)
		s.Unlock()
	}
}

func (s *cacheShard) trim(limit int64) {
	for s.bytes > limit {
		s.pages.RemoveOldest()
	}
}

func (c *cache) lock(at address) *cacheShard {
	s := &c.shards[at.checksum%cacheShards]
	s.Lock()
	return s
}

func (c *cache) get(at address) *page {
	s := c.lock(at)
	defer s.Unlock()
	// Room is used again, so the offset alone may find a dead chunk.
	if p, ok := s.pages.Get(at.offset); ok && *p.address == at {
		s.hits++
		return p
	}
	s.misses++
	return nil
}

func (c *cache) add(p *page) {
	s := c.lock(*p.address)
	defer s.Unlock()
	s.pages.Remove(p.address.offset)
	s.pages.Add(p.address.offset, p)
	s.bytes += p.memoryBytes()
	s.trim(c.shardLimit.Load())
}

func (c *cache) remove(at address) {
	s := c.lock(at)
	defer s.Unlock()
	s.pages.Remove(at.offset)
}

// keepOnly drops the pages of dead chunks, which would otherwise fill the cache of even the smallest chain.
func (c *cache) keepOnly(alive func(extent) bool) {
	for p := range c.all() {
		if !alive(p.address.extent) {
			c.remove(*p.address)
		}
	}
}

func (c *cache) all() iter.Seq[*page] {
	return func(yield func(*page) bool) {
		for i := range c.shards {
			s := &c.shards[i]
			s.Lock()
			pages := s.pages.Values()
			s.Unlock()
			for _, p := range pages {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// hasRoom asks one shard, since they fill alike.
func (c *cache) hasRoom() bool {
	s := c.lock(address{})
	defer s.Unlock()
	return s.bytes < c.shardLimit.Load()*63/64
}

func (c *cache) usage() (bytes, hits, misses int64) {
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		bytes, hits, misses = bytes+s.bytes, hits+s.hits, misses+s.misses
		s.Unlock()
	}
	return bytes, hits, misses
}
