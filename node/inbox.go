package node

import (
	"context"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/semaphore"

	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/x/changeover/types"
)

const (
	senderKey = "mempool.sender"
	// inboxBytes is some seconds of the busiest chain that CometBFT's mempool can carry.
	inboxBytes = 2 << 20
	itemBytes  = 128 // what a transaction costs there besides its own bytes
)

// inboxReactor is the mempool's reactor, fed from inboxes. CometBFT checks a transaction on the goroutine that
// reads the connection, so the peer's votes would wait behind it for as long as others kept the application busy.
type inboxReactor struct {
	*heartbeat.Reactor
	admissionQueue admissionQueue
	listed         func(p2p.ID) bool
	admitted       *admissions
	// open is false until the first commit. What peers send is kept till then, since a stock one never sends it again.
	open func() bool
	drop func(peer p2p.Peer, reason any)
}

// sender is what one peer has sent. Its heartbeats do not wait behind its other transactions.
type sender struct {
	heartbeats, others *inbox
	leave              context.CancelFunc
}

func (r inboxReactor) InitPeer(peer p2p.Peer) p2p.Peer {
	connected, leave := context.WithCancel(context.Background())
	check := func(h heard) { r.check(connected, peer, h) }
	peer.Set(senderKey, sender{newInbox(check), newInbox(check), leave})
	return r.Reactor.InitPeer(peer)
}

func (r inboxReactor) AddPeer(peer p2p.Peer) { r.Reactor.AddPeer(outlet{peer, r.admitted}) }

// An outlet is a peer that is not sent what a block has failed. A transaction may be picked for it before
// that block, and have its turn after. The peer would then take it for one that a client had sent again.
type outlet struct {
	p2p.Peer
	admitted *admissions
}

func (o outlet) Send(e p2p.Envelope) bool {
	if message, ok := e.Message.(*mempoolproto.Txs); ok && len(message.Txs) == 1 && o.admitted.failedSinceAdmitted(cmttypes.Tx(message.Txs[0]).Key()) {
		return true
	}
	return o.Peer.Send(e)
}

func (r inboxReactor) RemovePeer(peer p2p.Peer, reason any) {
	if from, ok := peer.Get(senderKey).(sender); ok {
		from.leave()
	}
	r.Reactor.RemovePeer(peer, reason)
}

// Receive makes only a listed peer wait for room. Any other's inbox empties as slowly as
// strangers like, and before the first commit none does. To wait would then hold up its votes.
func (r inboxReactor) Receive(e p2p.Envelope) {
	message, isTxs := e.Message.(*mempoolproto.Txs)
	if !isTxs || len(message.Txs) == 0 {
		r.Reactor.Receive(e) // which says what is amiss
		return
	}
	from, seen := e.Src.Get(senderKey).(sender), failures.By(e.Src)
	for _, tx := range message.Txs {
		switch {
		case types.IsHeartbeatTx(tx):
			from.heartbeats.addIfRoom(heard{tx: tx})
		case r.open() && r.listed(e.Src.ID()):
			from.others.add(heard{tx, seen})
		default:
			from.others.addIfRoom(heard{tx, seen})
		}
	}
}

// check goes on with what a listed peer sent before it left: that may be all that an old validator held.
// Not so for a stranger, who could come and go, and leave one full inbox after another.
func (r inboxReactor) check(connected context.Context, from p2p.Peer, h heard) {
	for !r.open() {
		if !from.IsRunning() { // it will send all that it has on its next connection
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
	key := cmttypes.Tx(h.tx).Key()
	receive := func() (admitted bool) {
		// CometBFT panics if CheckTx returns an error, and counts on the connection's goroutine to recover and drop the sender.
		defer func() {
			if failure := recover(); failure != nil {
				r.drop(from, failure)
			}
		}()
		// If it still waits there once the peer has caught up, a standard node sends it again.
		if r.IsRunning() && !r.admitted.mayHaveFailed(key, h.seen) {
			r.Reactor.Receive(p2p.Envelope{ChannelID: mempool.MempoolChannel, Src: from, Message: &mempoolproto.Txs{Txs: [][]byte{h.tx}}})
		}
		return r.admitted.has(key)
	}
	switch {
	case r.admitted.has(key): // which spares the line most: each comes from every peer, and only the first is checked
		receive()
	case r.listed(from.ID()):
		defer r.admissionQueue.peer()()
		receive()
	case from.IsRunning():
		r.admissionQueue.stranger(connected, fair.ClientAt(from.RemoteAddr().String()), receive)
	}
}

// heard is a peer's transaction, with the last block that the peer had when it came.
type heard struct {
	tx   []byte
	seen failures.Sighting
}

// An inbox has one peer's transactions checked in order, on a goroutine that lasts while any wait.
type inbox struct {
	check func(h heard)
	room  *semaphore.Weighted

	mu      sync.Mutex
	waiting []heard // the first is being checked
}

func newInbox(check func(h heard)) *inbox {
	return &inbox{check: check, room: semaphore.NewWeighted(inboxBytes)}
}

func roomFor(h heard) int64 { return min(int64(len(h.tx))+itemBytes, inboxBytes) }

func (in *inbox) add(h heard) {
	_ = in.room.Acquire(context.Background(), roomFor(h)) // which cannot end
	in.push(h)
}

func (in *inbox) addIfRoom(h heard) {
	if in.room.TryAcquire(roomFor(h)) {
		in.push(h)
	}
}

func (in *inbox) push(h heard) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting = append(in.waiting, h); len(in.waiting) == 1 {
		go in.work(h)
	}
}

func (in *inbox) work(h heard) {
	for more := true; more; h, more = in.next() {
		in.check(h)
		in.room.Release(roomFor(h))
	}
}

func (in *inbox) next() (h heard, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting[0], in.waiting = heard{}, in.waiting[1:]
	if len(in.waiting) == 0 {
		return heard{}, false
	}
	return in.waiting[0], true
}
