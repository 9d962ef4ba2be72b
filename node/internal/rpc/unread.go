package rpc

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/changeover/node/internal/fair"
)

// An answer that finds no room among the buffers must be read within hurriedRead. All such answers have hurriedBytes.
const hurriedRead, hurriedBytes = 5 * time.Second, 256 << 20

// untilRead takes room for a large answer while it is being sent. It comes before the turn that made the answer ends,
// and may wait, so that no more are made than there is room for. conn is nil within the process.
func (s *shares) untilRead(conn *fair.Conn, answer []byte) (sent func()) {
	if len(answer) < largeBytes || conn == nil {
		return func() {}
	}
	hangUp := func() { _ = conn.Close() }
	if lease := s.buffers.Take(conn.Client(), int64(len(answer)), hangUp); lease != nil {
		lease.AwaitClient()
		return lease.Leave
	}
	leave, err := s.hurried.take(answer)
	if err != nil {
		hangUp()
		return func() {}
	}
	late := time.AfterFunc(hurriedRead, hangUp)
	return func() { late.Stop(); leave() }
}

// hurried counts a text once, however many are reading it, as a crowd does a block's results.
type hurried struct {
	capacity int64
	room     *semaphore.Weighted

	mu      sync.Mutex
	readers map[*byte]int
}

func newHurried(capacity int64) *hurried {
	return &hurried{capacity: capacity, room: semaphore.NewWeighted(capacity), readers: map[*byte]int{}}
}

func (h *hurried) take(text []byte) (leave func(), _ error) {
	place, size := &text[0], min(int64(len(text)), h.capacity)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.readers[place] == 0 {
		h.mu.Unlock()
		ctx, cancel := context.WithTimeout(context.Background(), 2*hurriedRead)
		err := h.room.Acquire(ctx, size)
		cancel()
		if h.mu.Lock(); err != nil {
			return nil, err
		} else if h.readers[place] > 0 { // another has come meanwhile
			h.room.Release(size)
		}
	}
	h.readers[place]++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.readers[place]--; h.readers[place] == 0 {
			delete(h.readers, place)
			h.room.Release(size)
		}
	}, nil
}
