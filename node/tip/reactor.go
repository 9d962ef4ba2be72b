package tip

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
)

// Reactor is CometBFT's block sync, made to go on asking peers for their heights
// after it has finished. Stock nodes answer too.
type Reactor struct {
	*blocksync.Reactor

	height func() int64

	mu      sync.Mutex
	peers   map[p2p.Peer]*peerState
	answers answers
}

type peerState struct {
	report Report
	// asked is when the question that is still open was sent.
	asked time.Time
	// unanswered counts the calls of Silent since the last report.
	unanswered int
}

// NewReactor wraps a node's block sync reactor. height returns that of its last block.
func NewReactor(inner *blocksync.Reactor, height func() int64) *Reactor {
	return &Reactor{Reactor: inner, height: height, peers: map[p2p.Peer]*peerState{}, answers: answers{}}
}

// InitPeer counts the connection as the first question, since a peer reports as soon as it is made.
func (r *Reactor) InitPeer(peer p2p.Peer) p2p.Peer {
	if info, ok := peer.NodeInfo().(p2p.DefaultNodeInfo); ok && info.HasChannel(blocksync.BlocksyncChannel) {
		r.mu.Lock()
		r.peers[peer] = &peerState{asked: time.Now()}
		r.mu.Unlock()
	}
	return r.Reactor.InitPeer(peer)
}

// RemovePeer forgets the peer's report.
func (r *Reactor) RemovePeer(peer p2p.Peer, reason any) {
	r.mu.Lock()
	delete(r.peers, peer)
	r.mu.Unlock()
	r.Reactor.RemovePeer(peer, reason)
	go r.askAgain(peer)
}

// askAgain has block sync fetch anew the blocks that it lost with a peer. It
// takes one piece of news of a block at a time and drops any more, hence the pauses.
func (r *Reactor) askAgain(gone p2p.Peer) {
	pause := func() { time.Sleep(10*time.Millisecond + rand.N(40*time.Millisecond)) }
	pause()
	if !r.Switch.Peers().Has(gone.ID()) {
		r.Reactor.RemovePeer(gone, nil) // after a false block, two peers go at once
	}
	pause()
	r.mu.Lock()
	wasted := r.answers.drop(gone.ID())
	r.mu.Unlock()
	for height, senders := range wasted {
		for _, id := range senders {
			if peer := r.Switch.Peers().Get(id); peer != nil {
				r.Reactor.Receive(p2p.Envelope{Src: peer, Message: &blocksyncproto.NoBlockResponse{Height: height}})
			}
		}
	}
}

// Receive takes notes, and passes everything on.
func (r *Reactor) Receive(e p2p.Envelope) {
	r.note(e)
	r.Reactor.Receive(e)
}

func (r *Reactor) note(e p2p.Envelope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch message := e.Message.(type) {
	case *blocksyncproto.StatusResponse:
		if state := r.peers[e.Src]; state != nil && !state.asked.IsZero() && blocksync.ValidateMsg(message) == nil {
			*state = peerState{report: Report{Peer: e.Src.ID(), Base: message.Base, Height: message.Height, Asked: state.asked}}
		}
	case *blocksyncproto.BlockResponse:
		r.answers.add(message.GetBlock().GetHeader().Height, e.Src.ID(), r.height())
	}
}

// Reports returns each peer's last report.
func (r *Reactor) Reports() []Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	reports := make([]Report, 0, len(r.peers))
	for _, state := range r.peers {
		if !state.report.Asked.IsZero() {
			reports = append(reports, state.report)
		}
	}
	return reports
}

// Poll asks each peer for a report.
func (r *Reactor) Poll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		if state.asked.IsZero() {
			state.asked = time.Now()
		}
		peer.TrySend(p2p.Envelope{ChannelID: blocksync.BlocksyncChannel, Message: &blocksyncproto.StatusRequest{}})
	}
}

// Silent returns the peers that have sent nothing for so many seconds. It is to
// be called once in each second in which the node was free to listen: silence is
// counted in calls too, so that a node does not blame its own pause on its peers.
func (r *Reactor) Silent(seconds int) (silent []p2p.Peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for peer, state := range r.peers {
		state.unanswered++
		switch {
		case state.unanswered <= seconds:
		case !peer.IsRunning():
			delete(r.peers, peer) // it was refused after InitPeer, so RemovePeer will not come
		case peer.Status().RecvMonitor.Idle > time.Duration(seconds)*time.Second:
			silent = append(silent, peer)
		}
	}
	return silent
}
