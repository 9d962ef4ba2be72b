package relay

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	cachedEvents = 60_000
	cachedBytes  = 96 << 20
	// largestEvent is a stock mempool's limit on a transaction. A larger packet is not kept.
	largestEvent    = 1 << 20
	longestDisgrace = time.Minute
)

// Memory holds what is known of one chain's packet events, within bounds. Whoever relays on many routes should
// have one for each chain, since an endpoint can make up routes as well as events.
type Memory struct {
	mu      sync.Mutex
	entries *simplelru.LRU[eventKey, cachedEvent]
	bytes   int // of their packets

	ofSlowEndpoints func() *Memory
}

type cachedEvent struct {
	packet
	found   bool
	pause   time.Duration
	retryAt time.Time

	// A message made from the event has failed. It is left alone for a while, longer each time.
	disgrace time.Duration
	usableAt time.Time
	searches int // since it first failed
	// trail is the block to read next for it, by endpoint, which in the end is the one that has it. The map is replaced, and never changed.
	trail map[int]int64
}

// NewMemory returns an empty one.
func NewMemory() *Memory {
	m := &Memory{ofSlowEndpoints: sync.OnceValue(NewMemory)}
	m.entries, _ = simplelru.NewLRU(cachedEvents, func(_ eventKey, e cachedEvent) { m.bytes -= e.size() }) // fails only on a size below one
	return m
}

func (m *Memory) entry(key eventKey) cachedEvent {
	m.mu.Lock()
	defer m.mu.Unlock()
	entry, _ := m.entries.Get(key)
	return entry
}

func (m *Memory) update(key eventKey, change func(*cachedEvent)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	entry, _ := m.entries.Get(key)
	m.bytes -= entry.size()
	change(&entry)
	m.bytes += entry.size()
	m.entries.Add(key, entry)
	for m.bytes > cachedBytes {
		m.entries.RemoveOldest()
	}
}

// learn takes an event that has failed only if it was sought, or a liar could put its forgery back with any other answer.
func (m *Memory) learn(events map[eventKey]packet, sought ...eventKey) {
	for key, event := range events {
		if event.size() > largestEvent {
			continue
		}
		m.update(key, func(e *cachedEvent) {
			if e.disgrace == 0 || slices.Contains(sought, key) {
				e.packet, e.found, e.pause = event, true, 0
			}
		})
	}
}

// doubt has an event sought from now on like one that has failed, but with no wait: it may be the commitment that was false.
func (m *Memory) doubt(key eventKey) {
	m.update(key, func(e *cachedEvent) { e.disgrace = max(e.disgrace, firstSearchPause) })
}

// forget drops an event that may be false. It may also be true, of a packet that will always fail.
func (m *Memory) forget(key eventKey) {
	m.update(key, func(e *cachedEvent) {
		disgrace := min(max(2*e.disgrace, firstSearchPause), longestDisgrace)
		until := time.Now().Add(disgrace - rand.N(disgrace/2)) // so that it does not keep falling in one endpoint's turn
		*e = cachedEvent{disgrace: disgrace, usableAt: until, retryAt: until, searches: e.searches, trail: e.trail}
	})
}
