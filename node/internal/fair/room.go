package fair

import (
	"sync"
	"sync/atomic"
	"time"
)

// stallAfter is how long a seat may wait for its client before it is the first to go.
const stallAfter = time.Second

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
	waiting atomic.Pointer[time.Time] // since when; nil while the server is at work on it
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
		loser := r.mostStalled(newcomer.taken)
		if loser == nil {
			loser = r.greediest(r.held[newcomer.client] + newcomer.size)
		}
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

// mostStalled is the seat that has waited longest, of the client that has the most in stalled seats.
func (r *Room) mostStalled(now time.Time) (loser *Seat) {
	type stall struct {
		size   int64
		oldest *Seat
		since  time.Time
	}
	stalls, most := map[Client]stall{}, int64(0)
	for seat := range r.seats {
		since := seat.waiting.Load()
		if since == nil || now.Sub(*since) < stallAfter {
			continue
		}
		s := stalls[seat.client]
		if s.size += seat.size; s.oldest == nil || since.Before(s.since) {
			s.oldest, s.since = seat, *since
		}
		if stalls[seat.client] = s; s.size > most {
			loser, most = s.oldest, s.size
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
func (s *Seat) AwaitClient() { s.waiting.Store(new(time.Now())) }

// Serve says that the server is at work for the client, as it is when a seat has just been taken.
func (s *Seat) Serve() { s.waiting.Store(nil) }
