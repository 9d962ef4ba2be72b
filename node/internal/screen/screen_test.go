package screen

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const height = 9

// round is a consensus that stands still in round 0, with its screen.
type round struct {
	*testing.T
	cstypes.RoundState
	key    cmttypes.PrivValidator
	screen *Screen
	listed p2p.Peer
	parts  *cmttypes.PartSet
	block  cmttypes.BlockID
}

func newRound(t *testing.T) *round {
	set, keys := cmttypes.RandValidatorSet(1, 1)
	r := &round{T: t, key: keys[0], listed: connect(), parts: cmttypes.NewPartSetFromData(bytes.Repeat([]byte("ab"), 1<<16), cmttypes.BlockPartSizeBytes)}
	r.RoundState = cstypes.RoundState{Height: height, Step: cstypes.RoundStepPropose, Validators: set, Votes: cstypes.NewHeightVoteSet("chain", height, set)}
	r.block = cmttypes.BlockID{Hash: r.parts.Hash(), PartSetHeader: r.parts.Header()}
	r.screen = New(r, func() bool { return false }, func(id p2p.ID) bool { return id == r.listed.ID() })
	return r
}

func (r *round) GetRoundState() *cstypes.RoundState { return &r.RoundState }

func (r *round) GetState() sm.State {
	return sm.State{ChainID: "chain", LastBlockHeight: height - 1, LastValidators: r.Validators, Validators: r.Validators, NextValidators: r.Validators}
}

func connect() p2p.Peer {
	peer := mock.NewPeer(nil)
	peer.Set(cmttypes.PeerStateKey, consensus.NewPeerState(peer))
	return peer
}

func (r *round) admits(from p2p.Peer, message consensus.Message) bool {
	encoded, err := consensus.MsgToProto(message)
	require.NoError(r, err)
	return r.screen.Admits(p2p.Envelope{Src: from, ChannelID: channelOf(message), Message: encoded})
}

func (r *round) prevote(height int64) *consensus.VoteMessage {
	return &consensus.VoteMessage{Vote: cmttypes.MakeVoteNoError(r.T, r.key, "chain", 0, height, 0, cmtproto.PrevoteType, r.block, time.Now())}
}

func (r *round) proposal(by cmttypes.PrivValidator) *consensus.ProposalMessage {
	proposal := cmttypes.NewProposal(height, 0, -1, r.block)
	signed := proposal.ToProto()
	require.NoError(r, by.SignProposal("chain", signed))
	proposal.Signature = signed.Signature
	return &consensus.ProposalMessage{Proposal: proposal}
}

func (r *round) part(index int) *consensus.BlockPartMessage {
	return &consensus.BlockPartMessage{Height: height, Part: r.parts.GetPart(index)}
}

func TestAForgedVoteCostsItsSenderASecondAndNobodyElseAnything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, forger := newRound(t), connect()
		forged, vote := r.prevote(height), r.prevote(height)
		forged.Vote.Round++
		require.False(t, r.admits(forger, forged))
		require.False(t, r.admits(forger, vote))
		require.True(t, r.admits(connect(), vote))
		require.True(t, r.admits(r.listed, forged), "that is left to consensus")
		time.Sleep(repeatAfter)
		require.True(t, r.admits(forger, vote))
	})
}

func TestTrueVotesCannotBeReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, peer := newRound(t), connect()
		for _, decided := range []int64{height - 2, height - 1} {
			require.False(t, r.admits(peer, r.prevote(decided)))
		}
		require.True(t, r.admits(peer, r.prevote(height+1)), "it may end a hold")

		vote := r.prevote(height)
		require.True(t, r.admits(peer, vote))
		require.False(t, r.admits(peer, vote))
		time.Sleep(repeatAfter)
		require.True(t, r.admits(peer, vote), "consensus has still not counted it")

		_, err := r.Votes.AddVote(vote.Vote, "", false)
		require.NoError(t, err)
		another := connect()
		gossip := another.Get(cmttypes.PeerStateKey).(*consensus.PeerState)
		gossip.ApplyNewRoundStepMessage(&consensus.NewRoundStepMessage{Height: height, Step: cstypes.RoundStepPrevote})
		require.False(t, r.admits(another, vote))
		require.True(t, gossip.GetRoundState().Prevotes.GetIndex(0), "or it would be sent back")

		r.block.Hash = make([]byte, 32)
		require.True(t, r.admits(another, r.prevote(height)), "a second vote is evidence")
	})
}

func TestOnlyTheProposersBlockGetsIn(t *testing.T) {
	r, forger, honest := newRound(t), connect(), connect()
	require.False(t, r.admits(forger, r.proposal(cmttypes.NewMockPV())))
	require.False(t, r.admits(forger, r.part(0)))

	require.True(t, r.admits(honest, r.proposal(r.key)))
	require.False(t, r.admits(honest, r.proposal(r.key)))
	require.True(t, r.admits(honest, r.part(0)), "its proposal is ahead of it in the queue")

	r.ProposalBlockParts = cmttypes.NewPartSetFromHeader(r.parts.Header())
	_, err := r.ProposalBlockParts.AddPart(r.parts.GetPart(0))
	require.NoError(t, err)
	require.False(t, r.admits(honest, r.part(0)))
	altered := *r.parts.GetPart(1)
	altered.Bytes = []byte("other")
	require.False(t, r.admits(forger, &consensus.BlockPartMessage{Height: height, Part: &altered}))
	require.True(t, r.admits(forger, r.part(1)))
}
