package consensus

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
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

// serve sends a part, once for each time that it was offered.
func (p *peer) serve(wanted *Notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.offered, func(part *consensusproto.BlockPart) bool {
		return part.Part.Index == wanted.Index && bytes.Equal(part.Part.Proof.LeafHash, wanted.Hash)
	})
	if i >= 0 {
		p.insist(p2p.Envelope{ChannelID: comet.DataChannel, Message: p.offered[i]})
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
			p.insist(p2p.Envelope{ChannelID: comet.DataChannel, Message: part})
		}
		return covers(wanted, part)
	})
}

func covers(whole *Notice, part *consensusproto.BlockPart) bool {
	return whole != nil && whole.Height == part.Height && whole.Round == part.Round
}

// insist sends a message that nobody would send again, without waiting.
func (p *peer) insist(e p2p.Envelope) {
	if p.TrySend(e) {
		return
	}
	if p.insisted.Add(1) > maxInsisted {
		p.insisted.Add(-1)
		return
	}
	go func() {
		defer p.insisted.Add(-1)
		for p.IsRunning() && !p.Peer.Send(e) {
			time.Sleep(answerTime) // Send fails at once on a channel that the peer did not list
		}
	}()
}
