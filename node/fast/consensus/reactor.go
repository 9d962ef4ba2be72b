package consensus

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/semaphore"
)

const (
	// Channel carries notices of block parts.
	Channel = 0x74

	// A peer's messages may wait for consensus up to these bounds. Then the peer waits.
	queuedMessages = 2048
	queuedBytes    = 4 << 20

	peerKey = "rounds.peer"
)

// Reactor is CometBFT's consensus reactor with four changes. A block's parts are offered to peers
// and sent to those who ask, where stock nodes push each to every peer. A peer's other messages are still
// read while consensus is busy executing a block, and one that is behind is helped meanwhile.
// And a set's last block is committed by the next set first.
type Reactor struct {
	*consensus.Reactor
	fetcher   *fetcher
	laggards  laggards
	lastBlock *lastBlock
	// starting keeps votes waiting while consensus replays its log, since those in the log are not yet counted.
	starting sync.RWMutex
}

// NewReactor wraps the reactor of a consensus that is not running yet. self is the node's consensus address.
func NewReactor(stock *consensus.Reactor, state *consensus.State, blocks sm.BlockStore, self cmttypes.Address) *Reactor {
	r := &Reactor{Reactor: stock, fetcher: newFetcher(state.GetRoundState), laggards: laggards{blocks, state.GetState().InitialHeight}}
	r.lastBlock = &lastBlock{
		self: self, consensus: state, peers: r.peers, deliver: stock.Receive, log: stock.Logger, holding: make(chan struct{}, 1),
	}
	return r
}

func (r *Reactor) peers() (peers []*peer) {
	for _, connection := range r.Switch.Peers().List() {
		peers = append(peers, connection.Get(peerKey).(*peer))
	}
	return peers
}

// Start also starts our own work.
func (r *Reactor) Start() error {
	go r.fetcher.run(r.Quit())
	go r.lastBlock.run(r.Quit())
	return r.Reactor.Start()
}

// SwitchToConsensus ends block sync. It returns when the log has been replayed.
func (r *Reactor) SwitchToConsensus(state sm.State, skipWAL bool) {
	r.starting.Lock()
	defer r.starting.Unlock()
	r.Reactor.SwitchToConsensus(state, skipWAL)
}

// GetChannels adds our own, as urgent as the parts themselves.
func (r *Reactor) GetChannels() []*p2p.ChannelDescriptor {
	return append(r.Reactor.GetChannels(),
		&p2p.ChannelDescriptor{ID: Channel, Priority: 10, SendQueueCapacity: 256, RecvMessageCapacity: 128, MessageType: &Notice{}})
}

// InitPeer readies the peer's queue, since it may speak before it is added.
func (r *Reactor) InitPeer(connection p2p.Peer) p2p.Peer {
	connection.Set(peerKey, &peer{
		Peer: connection, fetcher: r.fetcher, relayed: map[*cmttypes.Vote]bool{},
		queue: make(chan p2p.Envelope, queuedMessages), room: semaphore.NewWeighted(queuedBytes),
	})
	return r.Reactor.InitPeer(connection)
}

// AddPeer has CometBFT's gossip send through us, if the peer understands offers.
func (r *Reactor) AddPeer(connection p2p.Peer) {
	p := connection.Get(peerKey).(*peer)
	go r.deliver(p)
	if info, ok := connection.NodeInfo().(p2p.DefaultNodeInfo); ok && info.HasChannel(Channel) {
		connection = p
	}
	r.Reactor.AddPeer(connection)
}

// Receive answers a request at once, and queues all else.
func (r *Reactor) Receive(e p2p.Envelope) {
	p := e.Src.Get(peerKey).(*peer)
	if notice, ok := e.Message.(*Notice); ok && notice.Wanted {
		p.serve(notice)
		return
	}
	if size := sizeOf(e); !p.room.TryAcquire(size) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go func() {
			select {
			case <-p.Quit():
				cancel()
			case <-ctx.Done():
			}
		}()
		if p.room.Acquire(ctx, size) != nil {
			return
		}
	}
	select {
	case p.queue <- e:
	case <-p.Quit():
	}
}

func sizeOf(e p2p.Envelope) int64 { return int64(e.Message.(interface{ Size() int }).Size()) }

func (r *Reactor) deliver(p *peer) {
	defer func() {
		if problem := recover(); problem != nil { // as the connection does for any reactor
			r.Logger.Error("The consensus reactor panicked", "err", problem, "stack", string(debug.Stack()))
			r.Switch.StopPeerForError(p.Peer, fmt.Errorf("recovered from panic: %v", problem))
		}
	}()
	for {
		select {
		case <-p.Quit():
			return
		case e := <-p.queue:
			p.room.Release(sizeOf(e))
			r.handle(p, e)
		}
	}
}

func (r *Reactor) handle(p *peer, e p2p.Envelope) {
	switch message := e.Message.(type) {
	case *Notice:
		if !r.WaitSync() && p.IsRunning() {
			r.fetcher.offered(message, p)
		}
		return
	case *consensusproto.NewRoundStep:
		if e.ChannelID == consensus.StateChannel && r.IsRunning() && r.laggards.helps(p, message) {
			return
		}
	case *consensusproto.BlockPart:
		r.fetcher.came(message)
	case *consensusproto.Vote:
		r.starting.RLock()
		defer r.starting.RUnlock()
		if e.ChannelID == consensus.VoteChannel && !r.WaitSync() && r.lastBlock.holds(message, e, time.Now()) {
			return
		}
	}
	r.Reactor.Receive(e)
}
