package signer

import (
	"github.com/cometbft/cometbft/p2p"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// A release is the last quorum of prevotes, once its round has ended with no block. A key that missed it may be held by an earlier lock.
// CometBFT sends an earlier round's prevotes only along with a proposal that rests on them, and whoever has them may be in no position to make one.
type release struct {
	during Position // our own round. Each peer is told once in each.
	claim  *cmtconsensus.VoteSetMaj23
	votes  []*cmtproto.Vote
}

// releaseOf gives a quorum for no block one more round, since every absent proposer leaves one.
func releaseOf(state *comet.RoundState) release {
	round, id := state.Votes.POLInfo()
	if round < 0 || state.Round <= round || id.IsZero() && state.Round == round+1 {
		return release{}
	}
	return release{
		during: Position{Height: state.Height, Round: state.Round}, votes: votesFor(state.Votes.Prevotes(round), id),
		claim: &cmtconsensus.VoteSetMaj23{Height: state.Height, Round: round, Type: cmtproto.PrevoteType, BlockID: id.ToProto()},
	}
}

// sendRelease sends as much as the peer's queue takes, and goes on from there the next time.
func (l *peerState) sendRelease(r release) {
	state, ok := l.peer.Get(types.PeerStateKey).(*comet.PeerState)
	if !ok || len(r.votes) == 0 {
		return
	}
	if at := state.GetRoundState(); at.Height != r.claim.Height || at.Round <= r.claim.Round {
		return
	}
	// Without the claim, the peer would refuse the vote of a validator that had sent it another.
	if l.releasedDuring != r.during && l.peer.TrySend(p2p.Envelope{ChannelID: comet.StateChannel, Message: r.claim}) {
		l.releasedDuring, l.unsent = r.during, r.votes
	}
	for len(l.unsent) > 0 && l.peer.TrySend(p2p.Envelope{ChannelID: comet.VoteChannel, Message: &cmtconsensus.Vote{Vote: l.unsent[0]}}) {
		l.unsent = l.unsent[1:]
	}
}
