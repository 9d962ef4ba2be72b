package fair

import (
	"sync"
	"sync/atomic"
	"time"
)

// A stall is a way of keeping the server waiting that makes a client the first to go.
type stall struct {
	lasting time.Duration
	seats   int  // at least so many at once
	idleToo bool // also between requests
}

// stalls are in order of blame. An honest client that is busy has many idle connections, and
// one that is far away has a slow request. Neither has several that are stuck in the middle.
var stalls = []stall{{lasting: 100 * time.Millisecond, seats: 3}, {lasting: time.Second, seats: 1, idleToo: true}}

// A Room has a fixed amount of something, such as connections or bytes. When it is full, a newcomer displaces the client
// that is keeping the most waiting, or else the one that has the most, if that is more than the newcomer would have.
type Room struct {
	capacity int64

	mu    sync.Mutex
	used  int64
	held  map[Client]int64
	seats map[*Seat]bool
}

// A Seat is one client's hold on part of a room.
type Seat struct {
	room    *Room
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

// NewRoom returns an empty room.
func NewRoom(capacity int64) *Room {
	return &Room{capacity: capacity, held: map[Client]int64{}, seats: map[*Seat]bool{}}
}

// Take returns nil if there is no room that the client has a claim to. If the seat is later
// given to another, evict is called, and must free what the seat stood for without blocking.
func (r *Room) Take(client Client, size int64, evict func()) *Seat {
	seat := &Seat{room: r, client: client, size: min(size, r.capacity), taken: time.Now(), evict: evict}
	evicted, seated := r.seat(seat)
	for _, loser := range evicted {
		loser.evict()
	}
	if !seated {
		return nil
	}
	return seat
}

func (r *Room) seat(newcomer *Seat) (evicted []*Seat, seated bool) {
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
	r.seats[newcomer] = true
	r.used, r.held[newcomer.client] = r.used+newcomer.size, r.held[newcomer.client]+newcomer.size
	return evicted, true
}

func (r *Room) leastEntitled(newcomer *Seat) *Seat {
	for _, kind := range stalls {
		if loser := r.mostStalled(kind, newcomer.taken); loser != nil {
			return loser
		}
	}
	return r.greediest(r.held[newcomer.client] + newcomer.size)
}

// mostStalled is the seat that has waited longest, of the client that has the most in stalled seats.
func (r *Room) mostStalled(kind stall, now time.Time) (loser *Seat) {
	type tally struct {
		seats  int
		size   int64
		oldest *Seat
		since  time.Time
	}
	tallies, most := map[Client]tally{}, int64(0)
	for seat := range r.seats {
		w := seat.waiting.Load()
		if w == nil || w.idle && !kind.idleToo || now.Sub(w.since) < kind.lasting {
			continue
		}
		t := tallies[seat.client]
		if t.seats, t.size = t.seats+1, t.size+seat.size; t.oldest == nil || w.since.Before(t.since) {
			t.oldest, t.since = seat, w.since
		}
		if tallies[seat.client] = t; t.size > most && t.seats >= kind.seats {
			loser, most = t.oldest, t.size
		}
	}
	return loser
}

// greediest is the newest seat of the client that holds the most, if that is more than above.
func (r *Room) greediest(above int64) (loser *Seat) {
	for seat := range r.seats {
		held := r.held[seat.client]
		if held > above || loser != nil && seat.client == loser.client && seat.taken.After(loser.taken) {
			loser, above = seat, held
		}
	}
	return loser
}

func (r *Room) remove(seat *Seat) {
	if !r.seats[seat] {
		return
	}
	delete(r.seats, seat)
	r.used -= seat.size
	if r.held[seat.client] -= seat.size; r.held[seat.client] == 0 {
		delete(r.held, seat.client)
	}
}

// Leave gives the seat up. It may be called again, and after an eviction.
func (s *Seat) Leave() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.room.remove(s)
}

// AwaitClient says that from now on the server is only waiting for the client to send or to read.
func (s *Seat) AwaitClient() { s.waiting.Store(&wait{since: time.Now()}) }

// Idle says that the client has had all that it asked for, and may ask again.
func (s *Seat) Idle() { s.waiting.Store(&wait{since: time.Now(), idle: true}) }

// Serve says that the server is at work for the client, as it is when a seat has just been taken.
func (s *Seat) Serve() { s.waiting.Store(nil) }
