package fair

import (
	"sync"
	"sync/atomic"
	"time"
)

// A stall is a way of keeping the server waiting that makes a client the first to go.
type stall struct {
	lasting time.Duration
	leases  int  // at least so many at once
	idleToo bool // also between requests
}

// stalls are in order of blame. An honest client that is busy has many idle connections, and
// one that is far away has a slow request. Neither has several that are stuck in the middle.
var stalls = []stall{{lasting: 100 * time.Millisecond, leases: 3}, {lasting: time.Second, leases: 1, idleToo: true}}

// A Pool has a fixed amount of something, such as connections or bytes. When it is full, a newcomer displaces the client
// that is keeping the most waiting, or else the one that has the most, if that is more than the newcomer would have.
type Pool struct {
	capacity int64

	mu     sync.Mutex
	used   int64
	held   map[Client]int64
	leases map[*Lease]bool
}

// A Lease is one client's hold on part of a pool.
type Lease struct {
	pool    *Pool
	client  Client
	size    int64
	taken   time.Time
	evict   func()
	waiting atomic.Pointer[wait] // nil while the server is at work on it
}

type wait struct {
	since time.Time
	idle  bool
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, held: map[Client]int64{}, leases: map[*Lease]bool{}}
}

// Take returns nil if there is no room that the client has a claim to. If the lease is later
// given to another, evict is called, and must free what the lease stood for without blocking.
func (r *Pool) Take(client Client, size int64, evict func()) *Lease {
	lease := &Lease{pool: r, client: client, size: min(size, r.capacity), taken: time.Now(), evict: evict}
	evicted, leased := r.lease(lease)
	for _, loser := range evicted {
		loser.evict()
	}
	if !leased {
		return nil
	}
	return lease
}

func (r *Pool) lease(newcomer *Lease) (evicted []*Lease, leased bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.used+newcomer.size > r.capacity {
		loser := r.leastEntitled(newcomer)
		if loser == nil {
			return evicted, false
		}
		r.remove(loser)
		evicted = append(evicted, loser)
	}
	r.leases[newcomer] = true
	r.used, r.held[newcomer.client] = r.used+newcomer.size, r.held[newcomer.client]+newcomer.size
	return evicted, true
}

func (r *Pool) leastEntitled(newcomer *Lease) *Lease {
	for _, kind := range stalls {
		if loser := r.mostStalled(kind, newcomer.taken); loser != nil {
			return loser
		}
	}
	return r.greediest(r.held[newcomer.client] + newcomer.size)
}

// mostStalled is the lease that has waited longest, of the client that has the most in stalled leases.
func (r *Pool) mostStalled(kind stall, now time.Time) (loser *Lease) {
	type tally struct {
		leases int
		size   int64
		oldest *Lease
		since  time.Time
	}
	tallies, most := map[Client]tally{}, int64(0)
	for lease := range r.leases {
		w := lease.waiting.Load()
		if w == nil || w.idle && !kind.idleToo || now.Sub(w.since) < kind.lasting {
			continue
		}
		t := tallies[lease.client]
		if t.leases, t.size = t.leases+1, t.size+lease.size; t.oldest == nil || w.since.Before(t.since) {
			t.oldest, t.since = lease, w.since
		}
		if tallies[lease.client] = t; t.size > most && t.leases >= kind.leases {
			loser, most = t.oldest, t.size
		}
	}
	return loser
}

// greediest is the newest lease of the client that holds the most, if that is more than above.
func (r *Pool) greediest(above int64) (loser *Lease) {
	for lease := range r.leases {
		held := r.held[lease.client]
		if held > above || loser != nil && lease.client == loser.client && lease.taken.After(loser.taken) {
			loser, above = lease, held
		}
	}
	return loser
}

func (r *Pool) remove(lease *Lease) {
	if !r.leases[lease] {
		return
	}
	delete(r.leases, lease)
	r.used -= lease.size
	if r.held[lease.client] -= lease.size; r.held[lease.client] == 0 {
		delete(r.held, lease.client)
	}
}

// Leave gives the lease up. It may be called again, and after an eviction.
func (s *Lease) Leave() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.pool.remove(s)
}

// AwaitClient says that from now on the server is only waiting for the client to send or to read.
func (s *Lease) AwaitClient() { s.waiting.Store(&wait{since: time.Now()}) }

// Idle says that the client has had all that it asked for, and may ask again.
func (s *Lease) Idle() { s.waiting.Store(&wait{since: time.Now(), idle: true}) }

// Serve says that the server is at work for the client, as it is when a lease has just been taken.
func (s *Lease) Serve() { s.waiting.Store(nil) }
