package consensus

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/inflow"
)

const (
	// smallPart is the size below which an offer saves less than it costs in time.
	smallPart = 8 << 10
	// maxInsisted bounds what waits for room on one connection: a request for, and a copy of, each part of the largest block.
	maxInsisted = 2 * int64(cmttypes.MaxBlockPartsCount)
)

// peer is a connection that offers block parts where it is told to send them, and bundles votes.
type peer struct {
	p2p.Peer
	listed   bool // by the operator, so no stranger
	sending  func(*peer, proto.Message) (push bool)
	own      atomic.Pointer[cmtproto.Proposal] // the last of this node's proposals that the peer was sent
	queue    *inflow.Queue
	insisted atomic.Int64 // messages that wait for room
	activity activity
	// delivered is when a part or a compact block last came from it.
	delivered atomic.Pointer[time.Time]
	// takesCompact is a listed peer's word, to a node that has a pool.
	takesCompact atomic.Bool

	supplying sync.Mutex // is held by the part that is next

	mu      sync.Mutex
	offered []*consensusproto.BlockPart // and not asked for yet
	whole   *Notice                     // its last request for a block that the relay does not send it
}

func (p *peer) state() *comet.PeerState {
	return p.Get(cmttypes.PeerStateKey).(*comet.PeerState)
}

// relays reports whether the peer is a fast node too.
func (p *peer) relays() bool {
	info, ok := p.NodeInfo().(p2p.DefaultNodeInfo)
	return ok && info.HasChannel(Channel)
}

// Send still pushes the parts of a block that this node proposes, since no peer can have them.
func (p *peer) Send(e p2p.Envelope) bool {
	p.activity.stir() // there may be more
	if vote, ok := e.Message.(*consensusproto.Vote); ok && p.takesBundles() {
		if encoded, err := vote.Vote.Marshal(); err == nil && p.post(bundledVote(encoded)) {
			return true
		}
	}
	push := p.sending(p, e.Message)
	part, ok := e.Message.(*consensusproto.BlockPart)
	if !ok || push || len(part.Part.Bytes) < smallPart {
		return p.Peer.Send(e)
	}
	p.mu.Lock()
	if covers(p.whole, part) {
		p.mu.Unlock()
		return p.Peer.Send(e)
	}
	// CometBFT offers everything again when the peer moves on, so older offers are not needed.
	p.offered = slices.DeleteFunc(append(p.offered, part), func(old *consensusproto.BlockPart) bool { return old.Height != part.Height })
	p.offered = p.offered[max(0, len(p.offered)-2*int(part.Part.Proof.Total)):]
	p.mu.Unlock()
	return p.Peer.Send(p2p.Envelope{ChannelID: Channel, Message: &Notice{
		Height: part.Height, Round: part.Round, Index: part.Part.Index, Hash: part.Part.Proof.LeafHash,
	}})
}

func (p *peer) request(id partID) {
	p.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: id.height, Index: id.index, Hash: id.hash[:], Wanted: true}})
}

func (p *peer) requestWhole(height int64, round int32) {
	p.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: height, Round: round, Wanted: true, Whole: true}})
}

// serve sends a part, once for each time that it was offered.
func (p *peer) serve(wanted *Notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.offered, func(part *consensusproto.BlockPart) bool {
		return part.Part.Index == wanted.Index && bytes.Equal(part.Part.Proof.LeafHash, wanted.Hash)
	})
	if i >= 0 {
		p.supply(p.offered[i])
		p.offered = slices.Delete(p.offered, i, i+1)
	}
}

// serveAll takes a request for a whole block as one for every part of it that has been offered, or will be.
// The peer expects the parts, and would let some time pass before it took up an offer.
func (p *peer) serveAll(wanted *Notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.whole = wanted
	p.offered = slices.DeleteFunc(p.offered, func(part *consensusproto.BlockPart) bool {
		if covers(wanted, part) {
			p.supply(part)
		}
		return covers(wanted, part)
	})
}

func covers(whole *Notice, part *consensusproto.BlockPart) bool {
	return whole != nil && whole.Height == part.Height && whole.Round == part.Round
}

// supply keeps a part out of a listed peer's queue until the link can take it, and drops it if the peer has had the block by then.
// Nothing can be taken back from that queue, and on a slow link it holds ten seconds.
func (p *peer) supply(part *consensusproto.BlockPart) {
	e := p2p.Envelope{ChannelID: comet.DataChannel, Message: part}
	if !p.listed || !p.isJammed() {
		p.insist(e)
		return
	}
	p.later(func() {
		p.supplying.Lock()
		defer p.supplying.Unlock()
		for p.IsRunning() && p.isJammed() {
			time.Sleep(partPoll)
		}
		if p.state().GetHeight() <= part.Height {
			p.insist(e)
		}
	})
}

func (p *peer) isJammed() bool {
	return slices.ContainsFunc(p.Status().Channels, func(c conn.ChannelStatus) bool { return c.ID == comet.DataChannel && c.SendQueueSize >= 2 })
}

// insist sends a message that nobody would send again, without waiting.
func (p *peer) insist(e p2p.Envelope) {
	if p.TrySend(e) {
		return
	}
	p.later(func() {
		for p.IsRunning() && !p.Peer.Send(e) {
			time.Sleep(answerTime) // Send fails at once on a channel that the peer did not list
		}
	})
}

func (p *peer) later(send func()) {
	if p.insisted.Add(1) > maxInsisted {
		p.insisted.Add(-1)
		return
	}
	go func() {
		defer p.insisted.Add(-1)
		send()
	}()
}
