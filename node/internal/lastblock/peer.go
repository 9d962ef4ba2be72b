package lastblock

import (
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"
)

const peerKey = "lastblock.peer"

// peer is a connection, and what it has been sent. Where a peer says that it is decides only what it is sent.
type peer struct {
	p2p.Peer
	state *consensus.PeerState

	relayed   map[*cmttypes.Vote]bool
	receipted *Receipt
	askedAt   int64 // the height whose votes it was asked for
}

func newPeer(connection p2p.Peer) *peer {
	return &peer{Peer: connection, state: connection.Get(cmttypes.PeerStateKey).(*consensus.PeerState), relayed: map[*cmttypes.Vote]bool{}}
}

func peerOf(connection p2p.Peer) *peer { return connection.Get(peerKey).(*peer) }

// relay sends one round's precommits, once each, when the peer can use them. Unlike CometBFT's gossip it
// does so though the peer has gone on to a later round.
func (p *peer) relay(votes []*cmttypes.Vote) {
	at := p.state.GetRoundState()
	for _, vote := range votes {
		has := p.relayed[vote] || at.Round == vote.Round && at.Precommits.GetIndex(int(vote.ValidatorIndex))
		if has || at.Height != vote.Height || at.Round < vote.Round {
			continue
		}
		if !p.TrySend(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &consensusproto.Vote{Vote: vote.ToProto()}}) {
			return
		}
		p.relayed[vote] = true
		p.state.SetHasVote(vote)
	}
}

// forward sends a receipt once, when the peer is at its height and so knows who may sign it.
func (p *peer) forward(receipt *Receipt) {
	if p.receipted != receipt && p.state.GetHeight() == receipt.Height && p.TrySend(p2p.Envelope{ChannelID: Channel, Message: receipt}) {
		p.receipted = receipt
	}
}

// askForVotes has a peer that says it has reached a height prove it. A stock node carries no receipts,
// but it sends that height's votes to whoever says that they are there too.
func (p *peer) askForVotes(height int64) {
	step := &consensusproto.NewRoundStep{Height: height, Step: uint32(cstypes.RoundStepNewHeight)}
	if p.askedAt != height && p.state.GetHeight() >= height && p.TrySend(p2p.Envelope{ChannelID: consensus.StateChannel, Message: step}) {
		p.askedAt = height
	}
}
