package lastblock

import (
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	peerKey = "lastblock.peer"
	// repeatTime is how often a quorum is sent to a peer in an earlier round.
	repeatTime = time.Second
)

// peer is a connection, and what it has been sent. Where a peer says that it is decides only what it is sent.
type peer struct {
	p2p.Peer
	state *comet.PeerState

	relayed map[*cmttypes.Vote]time.Time
	told    told
	askedAt atomic.Int64 // the height whose votes it was asked for
}

// told is how much of the witnesses' word a peer has been sent.
type told struct {
	height, at      int64 // the last block's, and the peer's own then
	receipts, votes int
}

func newPeer(connection p2p.Peer) *peer {
	return &peer{Peer: connection, state: connection.Get(cmttypes.PeerStateKey).(*comet.PeerState), relayed: map[*cmttypes.Vote]time.Time{}}
}

func peerOf(connection p2p.Peer) *peer { return connection.Get(peerKey).(*peer) }

// relay sends one round's precommits, once each, when the peer can use them. Unlike CometBFT's gossip it
// does so though the peer has gone on to a later round.
//
// A quorum also goes to a peer in an earlier round, since the votes that would bring it on may be lost. Such a peer has
// only so much room for far rounds, and does not say what it has kept, so it is sent the quorum again and again.
func (p *peer) relay(votes []*cmttypes.Vote, quorum bool, now time.Time) {
	at := p.state.GetRoundState()
	for _, vote := range votes {
		sent, has := p.relayed[vote]
		due := !has && (at.Round != vote.Round || !at.Precommits.GetIndex(int(vote.ValidatorIndex)))
		if at.Round < vote.Round {
			due = quorum && now.Sub(sent) >= repeatTime
		}
		if !due || at.Height != vote.Height {
			continue
		}
		if !p.TrySend(p2p.Envelope{ChannelID: comet.VoteChannel, Message: &consensusproto.Vote{Vote: vote.ToProto()}}) {
			return
		}
		p.relayed[vote] = now
		p.state.SetHasVote(vote)
	}
}

// forward sends the witnesses' word when the peer is at their block or the next, and so knows who may sign it.
// It sends the votes again when the peer moves, since a stock node drops a vote that comes early.
func (p *peer) forward(w *witnesses) {
	at := p.state.GetHeight()
	if at != w.height && at != w.height+1 {
		return
	}
	if p.told.height != w.height {
		p.told = told{height: w.height}
	}
	if p.told.at != at {
		p.told.at, p.told.votes = at, 0
	}
	receipts, votes := w.word()
	for p.told.receipts < len(receipts) && receiptProtocol.TrySend(p, receipts[p.told.receipts]) {
		p.told.receipts++
	}
	for p.told.votes < len(votes) && p.TrySend(p2p.Envelope{ChannelID: comet.VoteChannel, Message: votes[p.told.votes].sent.Message}) {
		p.told.votes++
	}
}

// askForVotes has a peer that says it has reached a height prove it. A stock node carries no receipts,
// but it sends that height's votes to whoever says that they are there too.
func (p *peer) askForVotes(height int64) {
	step := &consensusproto.NewRoundStep{Height: height, Step: uint32(comet.RoundStepNewHeight)}
	if p.askedAt.Load() != height && p.state.GetHeight() >= height && p.TrySend(p2p.Envelope{ChannelID: comet.StateChannel, Message: step}) {
		p.askedAt.Store(height)
	}
}
