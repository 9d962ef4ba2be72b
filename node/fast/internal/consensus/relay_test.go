package consensus

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const testChain = "chain"

// relaying is a relay whose consensus is at height 5, and its three peers.
type relaying struct {
	*relay
	t     *testing.T
	chain sm.State
	keys  []cmttypes.PrivValidator
	peers []*peer
}

func newRelaying(t *testing.T) *relaying {
	set, keys := cmttypes.RandValidatorSet(4, 1)
	r := &relaying{t: t, keys: keys, chain: sm.State{
		LastBlockHeight: 4, Validators: set, NextValidators: set.CopyIncrementProposerPriority(1), ConsensusParams: *cmttypes.DefaultConsensusParams(),
	}}
	for range 3 {
		p, _ := newPeer(true)
		state := consensus.NewPeerState(p)
		state.ApplyNewRoundStepMessage(&consensus.NewRoundStepMessage{Height: 5, Step: 1})
		p.Set(cmttypes.PeerStateKey, state)
		r.peers = append(r.peers, p)
	}
	r.relay = newRelay(testChain, func() []*peer { return r.peers }, func(*cmttypes.Vote) {})
	r.learn(r.chain)
	r.enter(5, 0)
	return r
}

// sent counts what each peer has been sent since it was last asked.
func (r *relaying) sent() (counts []int) {
	for _, p := range r.peers {
		w := p.Peer.(*wire)
		w.mu.Lock()
		counts, w.sent = append(counts, len(w.sent)), nil
		w.mu.Unlock()
	}
	return counts
}

func (r *relaying) signedVote(height int64, round int32, kind cmtproto.SignedMsgType, block cmttypes.BlockID) *consensusproto.Vote {
	vote := cmttypes.MakeVoteNoError(r.t, r.keys[1], testChain, 1, height, round, kind, block, time.Now())
	vote.ExtensionSignature = nil
	return &consensusproto.Vote{Vote: vote.ToProto()}
}

// proposed returns a first round's proposal of three parts, as signed by the proposer of a set.
func (r *relaying) proposed(height int64, set *cmttypes.ValidatorSet) (*consensusproto.Proposal, []*consensusproto.BlockPart) {
	parts := cmttypes.NewPartSetFromData(slices.Concat(bytes.Repeat([]byte{1}, 70_000), bytes.Repeat([]byte{2}, 70_000)), cmttypes.BlockPartSizeBytes)
	proposal := cmttypes.NewProposal(height, 0, -1, cmttypes.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: parts.Header()}).ToProto()
	index, _ := set.GetByAddress(set.GetProposer().Address)
	require.NoError(r.t, r.keys[index].SignProposal(testChain, proposal))
	var messages []*consensusproto.BlockPart
	for i := range int(parts.Total()) {
		part, err := parts.GetPart(i).ToProto()
		require.NoError(r.t, err)
		messages = append(messages, &consensusproto.BlockPart{Height: height, Part: *part})
	}
	return &consensusproto.Proposal{Proposal: *proposal}, messages
}

func TestAVoteIsRelayedOnceIfItIsSignedAndTimely(t *testing.T) {
	r, none := newRelaying(t), []int{0, 0, 0}
	vote := r.signedVote(6, 0, cmtproto.PrevoteType, cmttypes.BlockID{})
	forged := *vote.Vote
	forged.Timestamp = forged.Timestamp.Add(1)
	r.vote(&consensusproto.Vote{Vote: &forged}, r.peers[0])
	require.Equal(t, none, r.sent())

	r.vote(vote, r.peers[0])
	require.Equal(t, []int{0, 1, 1}, r.sent(), "a height ahead, and the forgery has not taken its place")
	r.vote(vote, r.peers[1])
	r.vote(r.signedVote(6+ahead, 0, cmtproto.PrevoteType, cmttypes.BlockID{}), r.peers[0])
	r.vote(r.signedVote(5, 2, cmtproto.PrevoteType, cmttypes.BlockID{}), r.peers[0])
	require.Equal(t, none, r.sent())
}

// A peer that was sent a vote is not sent it again, so one without its extension would keep the whole one from it.
func TestAPrecommitIsNotRelayedWithoutItsExtension(t *testing.T) {
	r := newRelaying(t)
	r.chain.ConsensusParams.ABCI.VoteExtensionsEnableHeight = 1
	r.learn(r.chain)
	block := cmttypes.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}
	r.vote(r.signedVote(5, 0, cmtproto.PrecommitType, block), r.peers[0])
	require.Equal(t, []int{0, 0, 0}, r.sent())
	whole := cmttypes.MakeVoteNoError(t, r.keys[1], testChain, 1, 5, 0, cmtproto.PrecommitType, block, time.Now())
	r.vote(&consensusproto.Vote{Vote: whole.ToProto()}, r.peers[0])
	require.Equal(t, []int{0, 1, 1}, r.sent())
}

func TestTheNextBlockPassesThroughWhileThisOneIsExecuted(t *testing.T) {
	r := newRelaying(t)
	usurped, _ := r.proposed(6, r.chain.Validators)
	require.False(t, r.proposal(p2p.Envelope{}, usurped, r.peers[0]))

	proposal, parts := r.proposed(6, r.chain.NextValidators)
	take := func(part *consensusproto.BlockPart) bool { return r.part(p2p.Envelope{Message: part}, part) }
	require.True(t, r.proposal(p2p.Envelope{Message: proposal}, proposal, r.peers[0]))
	require.False(t, r.proposal(p2p.Envelope{Message: proposal}, proposal, r.peers[1]))
	require.Equal(t, []any{&Notice{Height: 6, Wanted: true, Whole: true}}, r.peers[0].Peer.(*wire).sent)
	require.Equal(t, []int{1, 1, 1}, r.sent())

	false1 := *parts[1]
	false1.Part.Bytes = parts[0].Part.Bytes
	require.True(t, take(parts[0]))
	require.False(t, take(&false1))
	r.subscribe(6, 0, r.peers[2])
	r.subscribe(6, 0, r.peers[2])
	require.Equal(t, []int{0, 0, 1}, r.sent())
	require.True(t, take(parts[1]))
	require.False(t, take(parts[1]))
	require.Equal(t, []int{0, 0, 1}, r.sent())

	require.Empty(t, r.handOver(), "consensus would drop them")
	r.enter(6, 0)
	require.Equal(t, []p2p.Envelope{{Message: proposal}, {Message: parts[0]}, {Message: parts[1]}}, r.handOver())
	require.Empty(t, r.handOver())

	r.enter(6+ahead+behind, 0)
	require.Empty(t, r.heights)
}

func TestAPeerThatAskedForAProposersBlockIsSentOnlyItsNextUnasked(t *testing.T) {
	r := newRelaying(t)
	r.chain.NextValidators = r.chain.Validators // so the proposer stays
	sentOf := func(height int64) []int {
		r.chain.LastBlockHeight = height - 1
		r.learn(r.chain)
		proposal, parts := r.proposed(height, r.chain.Validators)
		require.True(t, r.proposal(p2p.Envelope{}, proposal, r.peers[0]))
		r.sent()
		require.True(t, r.part(p2p.Envelope{}, parts[0]))
		return r.sent()
	}
	delete(r.heights, 6)
	require.Equal(t, []int{0, 0, 0}, sentOf(5))
	r.subscribe(5, 0, r.peers[1])
	require.Equal(t, []int{0, 1, 0}, sentOf(6))
	require.Equal(t, []int{0, 0, 0}, sentOf(7))
}

func TestAnOfferIsTakenUpIfTheRelaysSourceFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, _, _, offer := offering(t)
		source, asked := newPeer(true)
		f.bringer = func(*Notice) *peer { return source }
		other, w := newPeer(true)
		f.offered(offer, other)
		require.Zero(t, w.count())
		time.Sleep(3 * answerTime)
		synctest.Wait()
		require.Len(t, w.sent, 1)
		require.Empty(t, asked.sent)
	})
}

func TestAVoteThatComesAHeightEarlyIsKeptForConsensus(t *testing.T) {
	r := newRelaying(t)
	early := r.signedVote(6, 0, cmtproto.PrevoteType, cmttypes.BlockID{})
	r.vote(r.signedVote(5, 0, cmtproto.PrevoteType, cmttypes.BlockID{}), r.peers[0])
	r.vote(early, r.peers[0])
	require.Empty(t, r.handOver())
	r.enter(6, 0)
	require.Equal(t, []p2p.Envelope{{ChannelID: consensus.VoteChannel, Src: r.peers[0].Peer, Message: early}}, r.handOver())
	require.Empty(t, r.handOver())
}

func TestWhatWasKeptOnAWrongGuessOfTheValidatorsIsForgotten(t *testing.T) {
	for _, stay := range []bool{true, false} {
		r := newRelaying(t)
		r.vote(r.signedVote(7, 0, cmtproto.PrevoteType, cmttypes.BlockID{}), r.peers[0])
		r.chain.Validators, r.chain.NextValidators = r.chain.NextValidators, r.chain.NextValidators.CopyIncrementProposerPriority(1)
		if r.chain.LastBlockHeight++; !stay {
			r.chain.NextValidators, _ = cmttypes.RandValidatorSet(4, 1)
		}
		r.learn(r.chain)
		r.enter(7, 0)
		require.Equal(t, stay, len(r.handOver()) == 1)
	}
}

// The asker lists this node and waits for the block, though this node may not list the asker.
func TestAPeerThatTheRelayDoesNotServeIsSentTheWholeBlockInPlaceOfOffers(t *testing.T) {
	r := newRelaying(t)
	_, parts := r.proposed(5, r.chain.Validators)
	stranger, w := newPeer(false)
	stranger.Set(peerKey, stranger)
	ask := func() {
		(&Reactor{relay: r.relay}).Receive(p2p.Envelope{Src: stranger, Message: &Notice{Height: 5, Wanted: true, Whole: true}})
	}
	stranger.Send(p2p.Envelope{Message: parts[0]})
	ask()
	ask()
	stranger.Send(p2p.Envelope{Message: parts[1]})
	require.Equal(t, []any{parts[0], parts[1]}, w.sent[1:])
}

// Consensus would ignore it, and the relay would take no other copy.
func TestAPartOnTheWrongChannelIsNotKept(t *testing.T) {
	r := newRelaying(t)
	proposal, parts := r.proposed(5, r.chain.Validators)
	require.True(t, r.proposal(p2p.Envelope{}, proposal, r.peers[0]))
	reactor := &Reactor{relay: r.relay}
	require.False(t, reactor.relayed(p2p.Envelope{ChannelID: consensus.StateChannel, Message: parts[0]}, r.peers[1]))
	require.True(t, reactor.relayed(p2p.Envelope{ChannelID: consensus.DataChannel, Message: parts[0]}, r.peers[0]))
}
