package rpc

import (
	"context"
	"sync"
	"time"

	"example.org/changeover/node/internal/fair"
)

// The calls of a websocket, or of a batch, are taken one after another. If each broadcast then waited for its block, a block would
// get only one. So one steps aside to wait for that, or for its predecessor, which may be the next call.
// It has no connection of its own to count it by, and takes room instead.

const (
	// asideBytes is room for all the calls that have stepped aside: some 4,000 payments.
	asideBytes = 128 << 20
	// A call is counted as its goroutine and so many copies of its text.
	goroutineBytes, copiesOfACall = 32 << 10, 6
)

// begunKey is for how a call that has a goroutine of its own steps aside.
type begunKey struct{}

// begin starts a call of so many bytes, and returns once that has ended or stepped aside. In that case it returns what is closed when it ends.
// If the call loses its room to another client's, its context ends. It must not panic.
func (s *shares) begin(ctx context.Context, size int, call func(context.Context)) (pending <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	aside, ended := make(chan struct{}), make(chan struct{})
	var lease *fair.Lease
	stepAside := sync.OnceFunc(func() {
		if lease = s.aside.Take(ClientOf(ctx), int64(goroutineBytes+copiesOfACall*size), cancel); lease != nil {
			close(aside)
		}
	})
	go func() {
		defer close(ended)
		defer cancel()
		if call(context.WithValue(ctx, begunKey{}, stepAside)); lease != nil {
			lease.Leave()
		}
	}()
	select {
	case <-aside:
		return ended
	case <-ended:
		return nil
	}
}

// StepAside lets the client's next call begin, while this one only waits for its answer. If there is no room, that waits too.
func StepAside(request context.Context) {
	if stepAside, ok := request.Value(begunKey{}).(func()); ok {
		stepAside()
	}
}

// NoteAWait is for a call that has held up its websocket, if it has one, since some time. The wait was vain if the call got no room.
// So is one that ends a long, unbroken run of waits: the socket's later calls may have been waiting through all of those, unread.
func NoteAWait(request context.Context, began time.Time, vain bool) {
	p, ok := request.Value(socketKey{}).(*socket)
	if !ok {
		return
	}
	now := time.Now()
	if last := p.waits.Load(); last != nil && began.Sub(last.ended) < afterAWait {
		began = last.began
	}
	p.waits.Store(&waits{began, now, vain || now.Sub(began) >= longestRun})
}

// waits are a websocket's last, unbroken run of them.
type waits struct {
	began, ended time.Time
	vain         bool
}

// The calls that a socket brings within afterAWait had been sent during the wait.
const afterAWait, longestRun = time.Second, 16 * time.Second

// FollowsAVainWait is true of the socket's calls for a second after a vain wait. They have waited too, unread.
func FollowsAVainWait(request context.Context) bool {
	p, ok := request.Value(socketKey{}).(*socket)
	if !ok {
		return false
	}
	last := p.waits.Load()
	return last != nil && last.vain && time.Since(last.ended) < afterAWait
}
