package consensus

import (
	"context"
	"fmt"
	"runtime/debug"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/semaphore"

	"example.org/changeover/node/internal/lastblock"
)

const (
	// Channel carries notices of block parts.
	Channel = 0x74

	// A peer's messages may wait for consensus up to these bounds. Then the peer waits.
	queuedMessages = 2048
	queuedBytes    = 4 << 20

	peerKey = "rounds.peer"
)

// Reactor is the node's consensus reactor with three changes. A block's parts are offered to peers
// and sent to those who ask, where stock nodes push each to every peer. A peer's other messages are still
// read while consensus is busy executing a block, and one that is behind is helped meanwhile.
type Reactor struct {
	*lastblock.Reactor
	fetcher  *fetcher
	laggards laggards
	listed   func(p2p.ID) bool
	proposed func(*cmtproto.Proposal) bool
}

// NewReactor wraps the reactor of a consensus that is not running yet.
// self is the node's consensus key, and listed tells the peers that its operator chose from strangers.
func NewReactor(inner *lastblock.Reactor, state *consensus.State, blocks sm.BlockStore, self crypto.PubKey, listed func(p2p.ID) bool) *Reactor {
	chain := state.GetState()
	return &Reactor{
		Reactor: inner, fetcher: newFetcher(state.GetRoundState), laggards: laggards{blocks, chain.InitialHeight}, listed: listed,
		proposed: func(proposal *cmtproto.Proposal) bool {
			return self.VerifySignature(cmttypes.ProposalSignBytes(chain.ChainID, proposal), proposal.Signature)
		},
	}
}

// GetChannels adds our own, as urgent as the parts themselves.
func (r *Reactor) GetChannels() []*p2p.ChannelDescriptor {
	return append(r.Reactor.GetChannels(),
		&p2p.ChannelDescriptor{ID: Channel, Priority: 10, SendQueueCapacity: 256, RecvMessageCapacity: 128, MessageType: &Notice{}})
}

// InitPeer readies the peer's queue, since it may speak before it is added.
func (r *Reactor) InitPeer(connection p2p.Peer) p2p.Peer {
	connection.Set(peerKey, &peer{
		Peer: connection, listed: r.listed(connection.ID()), proposed: r.proposed,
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
			p.state().SetHasProposalBlockPart(message.Height, message.Round, int(message.Index))
			r.fetcher.offered(message, p)
		}
		return
	case *consensusproto.NewRoundStep:
		if e.ChannelID == consensus.StateChannel && r.IsRunning() && r.laggards.helps(p, message) {
			return
		}
	}
	r.Reactor.Receive(e)
}
