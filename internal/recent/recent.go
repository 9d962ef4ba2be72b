// Package recent remembers the latest members of a set, in bounded memory.
package recent

import (
	"hash/maphash"
	"math/bits"
	"sync"
)

// Set holds at least the last so many keys that were added, and at most twice that. It is safe for concurrent use.
type Set[K comparable] struct {
	mu   sync.Mutex
	keys *Map[K, struct{}]
}

// New returns an empty set that remembers at least size keys.
func New[K comparable](size int) *Set[K] { return &Set[K]{keys: NewMap[K, struct{}](size)} }

// Add remembers a key.
func (s *Set[K]) Add(key K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.Put(key, struct{}{})
}

// AddNew remembers a key unless it is remembered already, and reports whether it was new.
func (s *Set[K]) AddNew(key K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.keys.Get(key)
	if !found {
		s.keys.Put(key, struct{}{})
	}
	return !found
}

// Has reports whether a key is remembered.
func (s *Set[K]) Has(key K) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.keys.Get(key)
	return found
}

// Map is a [Set] with a value for each key. It is not safe for concurrent use.
//
// Every payment is looked for in several, a dozen times in all. In Go's own map each look would wait for memory, and each generation would grow anew.
type Map[K comparable, V any] struct {
	size         int
	placeBits    int
	newer, older generation[K, V]
}

var seed = maphash.MakeSeed()

// A generation has its entries in the order of their coming, so those most asked for lie together.
type generation[K comparable, V any] struct {
	entries []entry[K, V]
	// slots are at most half full. Each has one more than an entry's place, and above that some bits of its key's hash.
	slots []uint32
}

type entry[K comparable, V any] struct {
	value V
	key   K
}

// NewMap returns an empty map that remembers at least size keys.
func NewMap[K comparable, V any](size int) *Map[K, V] {
	size = max(1, size)
	return &Map[K, V]{size: size, placeBits: bits.Len(uint(size))}
}

// find returns the key's entry, or else the slot that it would take, if there are any.
func (m *Map[K, V]) find(g *generation[K, V], key K, hash uint64) (*entry[K, V], *uint32) {
	for i := int(hash >> 32 * uint64(len(g.slots)) >> 32); len(g.slots) > 0; i = (i + 1) % len(g.slots) {
		slot := g.slots[i]
		if slot == 0 {
			return nil, &g.slots[i]
		}
		if place := slot ^ uint32(hash)<<m.placeBits; place>>m.placeBits == 0 && g.entries[place-1].key == key {
			return &g.entries[place-1], nil
		}
	}
	return nil, nil
}

// Get returns the value that a key was last given.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	hash := maphash.Comparable(seed, key)
	e, _ := m.find(&m.newer, key, hash)
	if e == nil {
		if e, _ = m.find(&m.older, key, hash); e == nil {
			return value, false
		}
	}
	return e.value, true
}

// Put remembers a key, with a value.
func (m *Map[K, V]) Put(key K, value V) {
	g := &m.newer
	if len(g.entries) >= m.size {
		m.newer, m.older = generation[K, V]{m.older.entries[:0], m.older.slots}, m.newer
		clear(g.slots)
	}
	if 2*len(g.entries) >= len(g.slots) {
		held := g.entries
		g.entries, g.slots = held[:0], make([]uint32, min(64+4*len(g.slots), 2*m.size))
		for _, e := range held {
			m.Put(e.key, e.value)
		}
	}
	hash := maphash.Comparable(seed, key)
	if e, free := m.find(g, key, hash); e != nil {
		e.value = value
	} else {
		g.entries = append(g.entries, entry[K, V]{value, key})
		*free = uint32(hash)<<m.placeBits | uint32(len(g.entries))
	}
}
