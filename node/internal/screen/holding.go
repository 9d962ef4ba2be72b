package screen

import (
	"context"
	"sync"

	"example.org/changeover/node/internal/fair"
)

// unfinishedBytes is room for the large messages that all public, unlisted peers are in the middle of. One peer can have 76 MB.
const unfinishedBytes = 256 << 20

// A holding is one peer's part of that room. The peer is dropped if it finds none, or loses it to an address that has less.
type holding struct {
	room *fair.Pool
	from fair.Client
	drop func()
	size int // only the peer's reader uses it

	mu    sync.Mutex
	lease *fair.Lease
	gone  bool
}

func newHolding(open context.Context, room *fair.Pool, from fair.Client, drop func()) *holding {
	h := &holding{room: room, from: from, drop: sync.OnceFunc(drop)}
	context.AfterFunc(open, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.gone = true; h.lease != nil {
			h.lease.Leave()
		}
	})
	return h
}

func (h *holding) resize(size int) {
	if size == h.size {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.size = size; h.lease != nil {
		h.lease.Leave()
	}
	if h.lease = nil; size == 0 || h.gone {
		return
	}
	if h.lease = h.room.Take(h.from, int64(size), h.drop); h.lease == nil {
		h.drop()
	} else {
		h.lease.AwaitClient()
	}
}
