package fair

import (
	"slices"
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

// calmLasts spares a pool that is full of busy leases a look at each of them for every newcomer. It is short beside any stall.
const calmLasts = 5 * time.Millisecond

// crowdFrom is how many holders, or leases of the newcomer's own, make even a look at each of those costly.
const crowdFrom = 256

// enough is how many leases a public client can win from others while the process is [Strained]. A crowd would otherwise keep it busy with displacing each other.
const enough = 8

// A Pool has a fixed amount of something, such as connections or bytes. When it is full, a newcomer displaces the client
// that is keeping the most waiting, or else the one that has the most, if that is more than the newcomer would have.
// The public's stalls count first, and while the process is [Strained] the public displaces only the public.
// Failing those, it displaces what is idle, or [Conn.StandAside]: only its own, if it has enough. A private client that has little displaces any of a public crowd.
type Pool struct {
	capacity int64
	// outer, if set, is one that several pools share. Each lease has its like there.
	outer *Pool

	mu      sync.Mutex
	used    int64
	holders map[Client]holder
	// calm is when a look at every lease last found none stalled, by whether that was only at the public's.
	calm map[bool]time.Time
	// refused is the last refusal, by whether that was of the public. For calmLasts it stands for all who would have as much.
	refused map[bool]refusal
}

type refusal struct {
	when time.Time
	size int64
}

type holder struct {
	size   int64
	leases []*Lease // in no order
}

// A Lease is one client's hold on part of a pool.
type Lease struct {
	pool    *Pool
	outer   *Lease // nil unless its pool has one
	client  Client
	size    int64
	index   int // among its holder's
	taken   time.Time
	evict   func()
	waiting atomic.Pointer[wait] // nil while the server is at work on it
}

type wait struct {
	since time.Time
	idle  bool
	aside bool // for the chain, and so through no fault of the client's
}

// NewPool returns an empty pool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, holders: map[Client]holder{}, calm: map[bool]time.Time{}, refused: map[bool]refusal{}}
}

// Take returns nil if there is no room that the client has a claim to. If the lease is later
// given to another, evict is called, and must free what the lease stood for without blocking.
func (r *Pool) Take(client Client, size int64, evict func()) *Lease {
	lease := &Lease{pool: r, client: client, size: min(size, r.capacity), taken: time.Now(), evict: evict}
	if r.outer != nil {
		if lease.outer = r.outer.Take(client, size, evict); lease.outer == nil {
			return nil
		}
	}
	evicted, leased := r.lease(lease)
	for _, loser := range evicted {
		loser.evict()
		loser.Leave()
	}
	if !leased {
		lease.Leave()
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
	h := r.holders[newcomer.client]
	newcomer.index = len(h.leases)
	r.used, r.holders[newcomer.client] = r.used+newcomer.size, holder{h.size + newcomer.size, append(h.leases, newcomer)}
	return evicted, true
}

func (r *Pool) leastEntitled(newcomer *Lease) *Lease {
	own, isPublic := r.holders[newcomer.client], newcomer.client.Public()
	givesWay, wanted, last := isPublic && Strained(), own.size+newcomer.size, r.refused[isPublic]
	if givesWay && len(own.leases) >= enough || len(r.holders)+len(own.leases) > crowdFrom && wanted >= last.size && newcomer.taken.Sub(last.when) < calmLasts {
		return nil
	}
	var rivals, public []holder
	for client, h := range r.holders {
		if rivals = append(rivals, h); client.Public() {
			public = append(public, h)
		}
	}
	if givesWay {
		rivals = public
	}
	if newcomer.taken.Sub(r.calm[givesWay]) >= calmLasts {
		for _, among := range [][]holder{public, rivals} { // on a slow node any busy client seems to stall
			for _, kind := range stalls {
				if loser := mostStalled(among, kind, newcomer.taken); loser != nil {
					return loser
				}
			}
		}
		r.calm[givesWay] = newcomer.taken
	}
	loser := greediest(rivals, wanted)
	if loser == nil && len(own.leases) >= enough {
		loser = longestIdle([]holder{own})
	} else if loser == nil {
		if loser = longestIdle(rivals); loser == nil && !isPublic && len(public) > enough {
			loser = greediest(public, 0)
		}
	}
	if loser == nil {
		r.refused[isPublic] = refusal{newcomer.taken, wanted}
	}
	return loser
}

func longestIdle(rivals []holder) (loser *Lease) {
	var since time.Time
	for _, h := range rivals {
		for _, lease := range h.leases {
			if w := lease.waiting.Load(); w != nil && (w.idle || w.aside) && (loser == nil || w.since.Before(since)) {
				loser, since = lease, w.since
			}
		}
	}
	return loser
}

// mostStalled is the lease that has waited longest, of the client that has the most in stalled leases.
func mostStalled(rivals []holder, kind stall, now time.Time) (loser *Lease) {
	most, before := int64(0), now.Add(-kind.lasting)
	for _, h := range rivals {
		if h.size <= most || len(h.leases) < kind.leases {
			continue
		}
		var oldest *Lease
		leases, size, since := 0, int64(0), now
		for _, lease := range h.leases {
			w := lease.waiting.Load()
			if w == nil || w.aside || w.idle && !kind.idleToo || w.since.After(before) {
				continue
			}
			if leases, size = leases+1, size+lease.size; w.since.Before(since) {
				oldest, since = lease, w.since
			}
		}
		if size > most && leases >= kind.leases {
			loser, most = oldest, size
		}
	}
	return loser
}

// greediest is the newest lease of the client that holds the most, if that is more than above.
func greediest(rivals []holder, above int64) *Lease {
	var leases []*Lease
	for _, h := range rivals {
		if h.size > above {
			leases, above = h.leases, h.size
		}
	}
	if leases == nil {
		return nil
	}
	return slices.MaxFunc(leases, func(a, b *Lease) int { return a.taken.Compare(b.taken) })
}

func (r *Pool) heldBy(client Client) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holders[client].size
}

func (r *Pool) evictAll() {
	var all []*Lease
	r.mu.Lock()
	for _, h := range r.holders {
		all = append(all, h.leases...)
	}
	r.mu.Unlock()
	for _, lease := range all {
		lease.evict()
	}
}

func (r *Pool) remove(lease *Lease) {
	h := r.holders[lease.client]
	last := len(h.leases) - 1
	if lease.index > last || h.leases[lease.index] != lease {
		return
	}
	h.leases[lease.index], h.leases[last].index = h.leases[last], lease.index
	r.used -= lease.size
	if r.holders[lease.client] = (holder{h.size - lease.size, slices.Delete(h.leases, last, last+1)}); last == 0 {
		delete(r.holders, lease.client)
	}
}

// Leave gives the lease up. It may be called again, after an eviction, and on nil.
func (s *Lease) Leave() {
	for ; s != nil; s = s.outer {
		s.pool.mu.Lock()
		s.pool.remove(s)
		s.pool.mu.Unlock()
	}
}

// AwaitClient says that from now on the server is only waiting for the client to send or to read.
func (s *Lease) AwaitClient() { s.await(&wait{since: time.Now()}) }

// Idle says that the client has had all that it asked for, and may ask again.
func (s *Lease) Idle() { s.await(&wait{since: time.Now(), idle: true}) }

// Serve says that the server is at work for the client, as it is when a lease has just been taken.
func (s *Lease) Serve() { s.await(nil) }

func (s *Lease) await(w *wait) {
	for ; s != nil; s = s.outer {
		s.waiting.Store(w)
	}
}
