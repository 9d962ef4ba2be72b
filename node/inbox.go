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
	admitted       func(cmttypes.TxKey) bool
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
	check := func(tx []byte) { r.check(connected, peer, tx) }
	peer.Set(senderKey, sender{newInbox(check), newInbox(check), leave})
	return r.Reactor.InitPeer(peer)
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
	from := e.Src.Get(senderKey).(sender)
	for _, tx := range message.Txs {
		switch {
		case types.IsHeartbeatTx(tx):
			from.heartbeats.addIfRoom(tx)
		case r.open() && r.listed(e.Src.ID()):
			from.others.add(tx)
		default:
			from.others.addIfRoom(tx)
		}
	}
}

// check goes on with what a listed peer sent before it left: that may be all that an old validator held.
// Not so for a stranger, who could come and go, and leave one full inbox after another.
func (r inboxReactor) check(connected context.Context, from p2p.Peer, tx []byte) {
	for !r.open() {
		if !from.IsRunning() { // it will send all that it has on its next connection
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
	receive := func() (admitted bool) {
		// CometBFT panics if CheckTx returns an error, and counts on the connection's goroutine to recover and drop the sender.
		defer func() {
			if failure := recover(); failure != nil {
				r.drop(from, failure)
			}
		}()
		if r.IsRunning() {
			r.Reactor.Receive(p2p.Envelope{ChannelID: mempool.MempoolChannel, Src: from, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
		}
		return r.admitted(cmttypes.Tx(tx).Key())
	}
	switch {
	case r.admitted(cmttypes.Tx(tx).Key()): // which spares the line most: each comes from every peer, and only the first is checked
		receive()
	case r.listed(from.ID()):
		defer r.admissionQueue.peer()()
		receive()
	case from.IsRunning():
		r.admissionQueue.stranger(connected, fair.ClientAt(from.RemoteAddr().String()), receive)
	}
}

// An inbox has one peer's transactions checked in order, on a goroutine that lasts while any wait.
type inbox struct {
	check func(tx []byte)
	room  *semaphore.Weighted

	mu      sync.Mutex
	waiting [][]byte // the first is being checked
}

func newInbox(check func(tx []byte)) *inbox {
	return &inbox{check: check, room: semaphore.NewWeighted(inboxBytes)}
}

func roomFor(tx []byte) int64 { return min(int64(len(tx))+itemBytes, inboxBytes) }

func (in *inbox) add(tx []byte) {
	_ = in.room.Acquire(context.Background(), roomFor(tx)) // which cannot end
	in.push(tx)
}

func (in *inbox) addIfRoom(tx []byte) {
	if in.room.TryAcquire(roomFor(tx)) {
		in.push(tx)
	}
}

func (in *inbox) push(tx []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting = append(in.waiting, tx); len(in.waiting) == 1 {
		go in.work(tx)
	}
}

func (in *inbox) work(tx []byte) {
	for more := true; more; tx, more = in.next() {
		in.check(tx)
		in.room.Release(roomFor(tx))
	}
}

func (in *inbox) next() (tx []byte, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting[0], in.waiting = nil, in.waiting[1:]; len(in.waiting) == 0 {
		return nil, false
	}
	return in.waiting[0], true
}
