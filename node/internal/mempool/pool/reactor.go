package pool

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/pack"
	"example.org/changeover/x/changeover/types"
)

const (
	// Channel is the pool's channel on a peer connection. Version 0.1.0 had another, and is spoken to as a stock node is.
	Channel = 0x77

	// flushTime is how long a connection is given to send what it has taken.
	flushTime = 100 * time.Millisecond

	peerKey = "pool.peer"
)

// Gossip says how a pool talks to its peers.
type Gossip struct {
	// Interval is how long news is gathered before it is told. No peer is sent over two messages in that time, unless they are full.
	Interval time.Duration
	// Silent keeps the pool from passing anything on but heartbeats.
	Silent bool
	// Uniform takes each peer's max_tx_bytes to be this node's, as CometBFT does. Otherwise none is sent more than any is sure to read.
	Uniform bool
	// Ready reports whether the node is at the tip. Until it is, what peers send waits unchecked.
	Ready func() bool
	// Listed reports whether the operator has named a peer.
	Listed func(p2p.ID) bool
}

// Reactor passes transactions between pools. To a stock node it speaks as a stock mempool does.
type Reactor struct {
	p2p.BaseReactor
	pool    *Pool
	gossip  Gossip
	running sync.WaitGroup
	// strangers holds a token for each stranger whose turn it is to have its transactions checked.
	strangers chan struct{}
	// penance holds a token while one of them waits out a penalty.
	penance chan struct{}
	// strangersHeartbeat is held while one is checked.
	strangersHeartbeat sync.Mutex
	// wasBehind is when a peer's transactions last had to wait for the node to catch up, or nil.
	wasBehind atomic.Pointer[time.Time]

	mu    sync.Mutex // of the peers too; taken before the pool's
	peers []*peer
	// fetching holds what has been asked for and not yet checked, and of whom, so that it is seldom fetched twice.
	fetching map[ID]*peer
	audience audience // of this node's own pushes

	awaited    bool // as a validator
	lastClient time.Time
}

// NewReactor connects a pool, which must not be in use yet.
func NewReactor(pool *Pool, gossip Gossip) *Reactor {
	r := &Reactor{
		pool: pool, gossip: gossip, strangers: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), penance: make(chan struct{}, 1),
		fetching: map[ID]*peer{},
	}
	r.BaseReactor = *p2p.NewBaseReactor("Pool", r)
	pool.peers = r
	return r
}

// GetChannels puts transactions below every part of consensus.
func (r *Reactor) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{
		{ID: Channel, Priority: 5, SendQueueCapacity: 2, RecvMessageCapacity: largestMessage, MessageType: &Message{}},
		{ID: mempool.MempoolChannel, Priority: 5, RecvMessageCapacity: max(largestMessage, r.pool.limits.TxBytes+messageBytes), MessageType: &mempoolproto.Message{}},
	}
}

// FilterMsgBytes counts the items of a message's lists before they are decoded, since an empty transaction takes
// twelve times the room in memory that it does on the wire.
func (r *Reactor) FilterMsgBytes(channel byte, _ p2p.Peer, message []byte) error {
	if channel == mempool.MempoolChannel {
		_, _, tag := protowire.ConsumeTag(message)
		inner, size := protowire.ConsumeBytes(message[max(tag, 0):])
		if tag+size != len(message) {
			return errMalformed
		}
		message = inner
	}
	var counts [16]int // by the number of the field
	for len(message) > 0 {
		field, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return errMalformed
		}
		count := &counts[min(int(field), len(counts)-1)]
		if *count++; *count > 2*messageItems {
			return errMalformed
		}
		message = message[size:]
	}
	return nil
}

var errMalformed = fmt.Errorf("a malformed message, or one with a list of over %d items", 2*messageItems)

// InitPeer readies the peer's queues, since it may speak before it is added.
func (r *Reactor) InitPeer(connection p2p.Peer) p2p.Peer {
	connection.Set(peerKey, newPeer(connection, r.gossip.Listed(connection.ID()), r.pool.limits))
	return connection
}

// AddPeer offers the peer all that waits.
func (r *Reactor) AddPeer(connection p2p.Peer) {
	p := connection.Get(peerKey).(*peer)
	if !p.hasPool() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.IsRunning() {
		return
	}
	r.peers = append(r.peers, p)
	r.countAudience()
	r.offer(p, r.pool.entries())
	p.hurry() // it may have spoken already
	r.running.Go(func() { r.check(p) })
	r.running.Go(func() { r.checkHeartbeats(p) })
	go func() {
		r.talk(p)
		r.forget(p)
	}()
}

// OnStop waits for the checks, since the application is closed next.
func (r *Reactor) OnStop() {
	r.mu.Lock()
	for _, p := range r.peers {
		p.leave()
	}
	r.mu.Unlock()
	r.running.Wait()
	r.pool.awaitTurnsEnd()
}

func (r *Reactor) forget(gone *peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	gone.leave()
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return p == gone })
	r.countAudience()
	for id := range gone.asked {
		r.release(id, gone)
	}
}

// Receive never waits, because the peer's votes arrive on the same goroutine. What there is no room
// for is dropped, and is offered again once blocks have passed it over.
func (r *Reactor) Receive(e p2p.Envelope) {
	p := e.Src.Get(peerKey).(*peer)
	message, ours := e.Message.(*Message)
	if flood, ok := e.Message.(*mempoolproto.Txs); ok {
		message = &Message{Txs: flood.Txs}
	}
	if ours && p.listed && message.Packed != nil {
		packed := message.Packed
		if message = new(Message); pack.Unpack(packed, message) != nil {
			return
		}
	}
	if message == nil || !p.isHeard(message) {
		return
	}
	r.pool.holdings.note(p, message.Have...)
	inboxTxs, told := make([]inboxTx, len(message.Txs)), audienceOf(p, message)
	for i, tx := range message.Txs {
		if i == int(message.Pushed) {
			told = audience{p.tag}
		}
		inboxTxs[i] = inboxTx{id: IDOf(tx), tx: tx, told: told, isHeartbeat: types.IsHeartbeatTx(tx)}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pool.holdings.arrived(p, inboxTxs, r.peers)
	if r.deliver(p, inboxTxs); !ours || p.hasLeft() {
		return
	}
	for _, id := range message.Lack {
		r.release(id, p)
	}
	if p.bystander != message.Bystander {
		p.bystander = message.Bystander
		p.hurry()
		r.countAudience()
	}
	p.lacking, p.unpacks = p.lacking || message.Lacking, p.listed && message.Unpacks
	p.offered = appendUpTo(p.offered, r.pool.limits.Txs, message.Have...)
	if !r.gossip.Silent {
		p.owed = appendUpTo(p.owed, r.pool.limits.Txs, message.Want...)
	}
	if p.lacking || p.isOwed() || len(p.offered) > 0 {
		p.hurry()
	}
}

// spread passes a new entry on.
func (r *Reactor) spread(e *entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteNew(e)
	pushes := e.local && e.class != heartbeats && !r.gossip.Silent
	if pushes {
		e.told = r.audience
	}
	for _, p := range r.peers {
		switch {
		case !e.told.has(p):
			r.offer(p, []*entry{e})
		case pushes && r.suits(p, e):
			r.allow(p, e)
			p.pushes = appendUpTo(p.pushes, r.pool.limits.Txs, e)
			p.hurry()
		}
	}
}

// remind offers entries again. If it is only this node's old blocks that have passed them over, it leaves out those that peers brought.
func (r *Reactor) remind(entries []*entry) {
	if len(entries) > 0 && !r.gossip.Ready() {
		entries = slices.DeleteFunc(entries, func(e *entry) bool { return !e.local })
	}
	if len(entries) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		r.offer(p, entries)
	}
}

// HandOn sends every peer what this node's clients left with it, and waits a little for that to go.
func (r *Reactor) HandOn(ctx context.Context) {
	var left []ID
	for _, e := range r.pool.entries() {
		if e.local {
			left = append(left, e.id)
		}
	}
	if len(left) == 0 || r.gossip.Silent {
		return
	}
	r.mu.Lock()
	for _, p := range r.peers {
		p.owed, p.credit = append(p.owed, left...), p.credit+r.pool.limits.Bytes
		p.hurry()
	}
	r.mu.Unlock()
	for owing := true; owing && wait.Sleep(ctx, flushTime); {
		r.mu.Lock()
		owing = slices.ContainsFunc(r.peers, (*peer).isOwed)
		r.mu.Unlock()
	}
	time.Sleep(flushTime)
}
