package stock

import (
	"context"
	"errors"
	"sync"
	"time"

	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/x/changeover/types"
)

const (
	senderKey = "mempool.sender"
	// These bound what one peer has sent that is not yet checked.
	listedInboxBytes, strangerInboxBytes = 16 << 20, 2 << 20
	itemBytes                            = 128 // what a transaction costs there besides its own bytes
	// After a check that was in vain, all strangers stand back for penalty times as long. So they waste a quarter of the time at most.
	penalty, longestPenalty = 3, 200 * time.Millisecond
)

// reactor is the mempool's reactor, fed from inboxes. CometBFT checks a transaction on the goroutine that
// reads the connection, so the peer's votes would wait behind it for as long as others kept the application busy.
type reactor struct {
	*heartbeat.Reactor
	backend *Backend
}

// sender is what one peer has sent. Its heartbeats do not wait behind its other transactions.
type sender struct {
	heartbeats, others *inbox
	leave              context.CancelFunc
}

func (r reactor) InitPeer(peer p2p.Peer) p2p.Peer {
	connected, leave := context.WithCancel(context.Background())
	check, room := func(tx []byte) { r.check(connected, peer, tx) }, strangerInboxBytes
	if r.backend.config.Listed(peer.ID()) {
		room = listedInboxBytes
	}
	peer.Set(senderKey, sender{&inbox{check: check, room: strangerInboxBytes}, &inbox{check: check, room: room}, leave})
	return r.Reactor.InitPeer(peer)
}

func (r reactor) RemovePeer(peer p2p.Peer, reason any) {
	if from, ok := peer.Get(senderKey).(sender); ok {
		from.leave()
	}
	r.Reactor.RemovePeer(peer, reason)
}

// Receive never waits. What there is no room for is dropped, and is sent again once blocks have passed it over.
func (r reactor) Receive(e p2p.Envelope) {
	message, isTxs := e.Message.(*mempoolproto.Txs)
	if !isTxs || len(message.Txs) == 0 {
		r.Reactor.Receive(e) // which says what is amiss
		return
	}
	from := e.Src.Get(senderKey).(sender)
	for _, tx := range message.Txs {
		if types.IsHeartbeatTx(tx) {
			from.heartbeats.add(tx)
		} else if !from.others.add(tx) {
			r.noteDrop(e.Src)
		}
	}
}

// noteDrop is for a transaction that found no room.
func (r reactor) noteDrop(from p2p.Peer) {
	if b := r.backend; (b.config.Listed(from.ID()) || !from.IsOutbound()) && !mux.Speaks(from) {
		recall := new(mempool.Recall)
		recall.Dropped()
		b.recalls.Store(from, recall)
	}
}

// recall comes after each block.
func (b *Backend) recall() {
	for key, recall := range b.recalls.Range {
		if peer := key.(p2p.Peer); !peer.IsRunning() {
			b.recalls.Delete(key)
		} else if recall.(*mempool.Recall).Due() && !b.isHalfFull() && peer.Get(senderKey).(sender).others.isIdle() {
			b.peers.StopPeerGracefully(peer)
		}
	}
}

// check goes on with what a listed peer sent before it left: that may be all that an old validator held.
// Not so for a stranger, who could come and go, and leave one full inbox after another.
func (r reactor) check(connected context.Context, from p2p.Peer, tx cmttypes.Tx) {
	b := r.backend
	for !b.Open() { // a stock peer never sends it again, but on its next connection
		if !wait.Sleep(connected, 20*time.Millisecond) {
			return
		}
	}
	if b.config.Listed(from.ID()) || b.holds(tx.Key()) { // each comes from every peer, and only the first is checked
		r.receive(from, tx)
		return
	}
	leave, err := b.strangers.Enter(connected, time.Now())
	defer leave()
	if err == nil && connected.Err() == nil {
		time.Sleep(min(penalty*r.receive(from, tx), longestPenalty))
	}
}

// receive returns how long a transaction took in vain.
func (r reactor) receive(from p2p.Peer, tx cmttypes.Tx) (wasted time.Duration) {
	if !r.IsRunning() {
		return 0
	}
	b, isHeartbeat := r.backend, types.IsHeartbeatTx(tx)
	err := b.enter(tx, func() error {
		began, key := time.Now(), tx.Key()
		if isHeartbeat && r.Submit(tx) == nil {
			return nil
		}
		known := b.holds(key)
		if !isHeartbeat {
			r.Reactor.Receive(p2p.Envelope{ChannelID: cmtmempool.MempoolChannel, Src: from, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
		}
		if !b.holds(key) {
			wasted = time.Since(began)
		} else if !known {
			return nil
		}
		return mempool.ErrSeen
	})
	if errors.Is(err, errCheckFailed) { // CometBFT counts on the connection's goroutine to recover, and drop the sender
		b.peers.StopPeerForError(from, err)
	} else if errors.Is(err, mempool.ErrFull) {
		r.noteDrop(from)
	}
	return wasted
}

// An inbox has one peer's transactions checked in order, on a goroutine that lasts while any wait.
type inbox struct {
	check func(tx []byte)

	mu      sync.Mutex
	room    int      // in bytes; the last transaction may overdraw it
	waiting [][]byte // the first is being checked
}

func (in *inbox) add(tx []byte) (hadRoom bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.room <= 0 {
		return false
	}
	in.room -= len(tx) + itemBytes
	if in.waiting = append(in.waiting, tx); len(in.waiting) == 1 {
		go in.work(tx)
	}
	return true
}

func (in *inbox) isIdle() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.waiting) == 0
}

func (in *inbox) work(tx []byte) {
	for more := true; more; tx, more = in.next() {
		in.check(tx)
	}
}

func (in *inbox) next() (tx []byte, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.room += len(in.waiting[0]) + itemBytes
	in.waiting[0], in.waiting = nil, in.waiting[1:]
	if len(in.waiting) == 0 {
		return nil, false
	}
	return in.waiting[0], true
}
