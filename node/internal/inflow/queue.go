// Package inflow keeps a peer's connection read while consensus executes a block.
//
// CometBFT's reactor takes consensus's lock for nearly every message, on the one goroutine that reads the peer. So from a block's first
// late vote until its commit nothing more would come from that peer: no transaction, heartbeat or request for a block.
package inflow

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"github.com/cometbft/cometbft/p2p"
	"golang.org/x/sync/semaphore"

	"example.org/changeover/internal/compat/comet"
)

// A peer's messages may wait for consensus up to these bounds. Then the peer waits.
const queuedMessages, queuedBytes = 2048, 4 << 20

// A Queue has one peer's messages for consensus, in their order.
type Queue struct {
	peer     p2p.Peer
	messages chan p2p.Envelope
	room     *semaphore.Weighted // in bytes
	helping  atomic.Bool         // a commit is being sent to it
}

// NewQueue is called as a peer is initialised, since it may speak before it is added.
func NewQueue(peer p2p.Peer) *Queue {
	return &Queue{peer: peer, messages: make(chan p2p.Envelope, queuedMessages), room: semaphore.NewWeighted(queuedBytes)}
}

// Len is how many wait.
func (q *Queue) Len() int { return len(q.messages) }

// Put waits only while the queue is full, and the peer is there.
func (q *Queue) Put(e p2p.Envelope) {
	if size := sizeOf(e); !q.room.TryAcquire(size) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go func() {
			select {
			case <-q.peer.Quit():
				cancel()
			case <-ctx.Done():
			}
		}()
		if q.room.Acquire(ctx, size) != nil {
			return
		}
	}
	select {
	case q.messages <- e:
	case <-q.peer.Quit():
	}
}

func sizeOf(e p2p.Envelope) int64 { return int64(e.Message.(interface{ Size() int }).Size()) }

// Deliver lasts until the peer leaves. It drops one whose message makes handle panic, as the connection does for any reactor.
func (q *Queue) Deliver(peers comet.Switch, handle func(p2p.Envelope)) {
	defer func() {
		if problem := recover(); problem != nil {
			comet.Own(peers).Logger.Error("The consensus reactor panicked", "err", problem, "stack", string(debug.Stack()))
			peers.StopPeerForError(q.peer, fmt.Errorf("recovered from panic: %v", problem))
		}
	}()
	for {
		select {
		case <-q.peer.Quit():
			return
		case e := <-q.messages:
			q.room.Release(sizeOf(e))
			handle(e)
		}
	}
}
