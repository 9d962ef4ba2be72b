package lastblock

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const lastHeight = 9

var theBlock = cmttypes.BlockID{
	Hash: bytes.Repeat([]byte{1}, 32), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: bytes.Repeat([]byte{2}, 32)},
}

// departing is a validator at its set's last block, with CometBFT's own count of votes, and one peer.
type departing struct {
	*testing.T
	*hold
	round cstypes.RoundState
	keys  []cmttypes.PrivValidator
	peer  *peer
	wire  *wire
	now   time.Time
}

// wire is a connection that keeps what is sent on it.
type wire struct {
	*mock.Peer
	sent []any
}

func (w *wire) TrySend(e p2p.Envelope) bool {
	w.sent = append(w.sent, e.Message)
	return true
}

// newDeparting is validator 0 of a set with these powers, which must not rise.
func newDeparting(t *testing.T, powers ...int64) *departing {
	set, keys := cmttypes.RandValidatorSet(len(powers), 1)
	for i, power := range powers {
		set.Validators[i].VotingPower = power
	}
	set = cmttypes.NewValidatorSet(set.Validators)
	next, _ := cmttypes.RandValidatorSet(3, 1)
	d := &departing{
		T: t, keys: keys, now: time.Now(),
		hold:  newHold(sm.State{ChainID: "chain", LastBlockHeight: lastHeight - 1, Validators: set, NextValidators: next}, set.Validators[0].Address),
		round: cstypes.RoundState{Height: lastHeight, Step: cstypes.RoundStepPrevote, Votes: cstypes.NewHeightVoteSet("chain", lastHeight, set)},
	}
	d.connect()
	d.peerAt(lastHeight, 0, cstypes.RoundStepPrevote)
	return d
}

func (d *departing) connect() {
	d.wire = &wire{Peer: mock.NewPeer(nil)}
	d.wire.Set(cmttypes.PeerStateKey, consensus.NewPeerState(d.wire))
	d.peer = newPeer(d.wire)
}

func (d *departing) peerAt(height int64, round int32, step cstypes.RoundStepType) {
	d.peer.state.ApplyNewRoundStepMessage(&consensus.NewRoundStepMessage{Height: height, Round: round, Step: step})
}

func (d *departing) sign(index int, block cmttypes.BlockID) *cmttypes.Vote {
	return cmttypes.MakeVoteNoError(d.T, d.keys[index], "chain", int32(index), lastHeight, 0, cmtproto.PrecommitType, block, d.now)
}

// precommit has a validator vote: the node itself straight to consensus, and any other through the peer.
func (d *departing) precommit(index int, block cmttypes.BlockID) {
	vote := d.sign(index, block)
	vote.ExtensionSignature = nil
	e := p2p.Envelope{Src: d.peer, Message: &consensusproto.Vote{Vote: vote.ToProto()}}
	if index == 0 {
		d.round.Step = cstypes.RoundStepPrecommit
	}
	if index == 0 || block.IsZero() || !d.keeps(vote, e, &d.round, d.now) {
		d.count(e)
	}
}

func (d *departing) count(e p2p.Envelope) {
	vote, err := cmttypes.VoteFromProto(e.Message.(*consensusproto.Vote).Vote)
	require.NoError(d, err)
	_, err = d.round.Votes.AddVote(vote, "", false)
	require.NoError(d, err)
}

func (d *departing) after(wait time.Duration) {
	d.now = d.now.Add(wait)
	for _, e := range d.tend(&d.round, []*peer{d.peer}, d.now) {
		d.count(e)
	}
}

func (d *departing) release() {
	for _, e := range d.end(&d.round) {
		d.count(e)
	}
}

func (d *departing) commits() bool {
	block, decided := d.round.Votes.Precommits(0).TwoThirdsMajority()
	return decided && block.IsComplete()
}

func TestAQuorumIsHeldWhateverAPeerSaysAndNoOtherRoundIs(t *testing.T) {
	for seed := range uint64(200) {
		draw := rand.New(rand.NewPCG(seed, 0))
		d := newDeparting(t, 30, 25, 20, 9, 8, 5, 2, 1)
		var forBlock, voters int
		for _, index := range draw.Perm(len(d.keys)) {
			switch draw.IntN(8) {
			case 0: // absent
				continue
			case 1:
				d.precommit(index, cmttypes.BlockID{})
			default:
				d.precommit(index, theBlock)
				d.precommit(index, theBlock) // as from a second peer
				forBlock += int(d.chain.Validators.Validators[index].VotingPower)
			}
			voters++
			d.after(time.Millisecond)
		}
		d.round.Step = cstypes.RoundStepPrecommit
		d.after(0)
		d.after(time.Hour)
		require.False(t, d.commits(), "seed %d", seed)
		if forBlock <= 66 {
			require.Len(t, d.round.Votes.Precommits(0).List(), voters, "seed %d: a round without a quorum must be able to end", seed)
			continue
		}
		d.peerAt(lastHeight+1, 0, cstypes.RoundStepNewHeight)
		d.after(time.Hour)
		require.False(t, d.commits(), "seed %d", seed)
		d.release()
		require.True(t, d.commits(), "seed %d", seed)
	}
}

func TestAPeerIsSentTheWholeQuorumOnceWhenItCanUseIt(t *testing.T) {
	d := newDeparting(t, 4, 3, 2, 1)
	d.connect()
	d.peerAt(lastHeight-1, 0, cstypes.RoundStepPrevote)
	for index := range 3 {
		d.precommit(index, theBlock)
	}
	d.after(0)
	require.Empty(t, d.wire.sent, "the peer would drop them")

	d.peerAt(lastHeight, 2, cstypes.RoundStepPrevote)
	d.after(0)
	d.after(0)
	require.Len(t, d.wire.sent, 3)
}

func TestAForgedVoteIsNeitherCountedNorPassedOn(t *testing.T) {
	d := newDeparting(t, 4, 3, 2, 1)
	forged := d.sign(1, theBlock)
	forged.ExtensionSignature = nil
	forged.Signature[0] ^= 1
	require.False(t, d.keeps(forged, p2p.Envelope{}, &d.round, d.now))
	d.precommit(2, theBlock)
	require.False(t, d.keeps(forged, p2p.Envelope{}, &d.round, d.now))
	d.after(0)
	require.Empty(t, d.wire.sent)
	require.Len(t, d.round.Votes.Precommits(0).List(), 1)
}

func TestAMalformedVoteIsLeftToConsensus(t *testing.T) {
	r := &Reactor{hold: newDeparting(t, 4, 3, 2, 1).hold, height: lastHeight}
	for _, vote := range []*cmtproto.Vote{nil, {}, {Type: cmtproto.PrecommitType, Height: lastHeight}} {
		require.False(t, r.keeps(vote, p2p.Envelope{}))
	}
}

func TestAVoteForNoBlockIsNotHeld(t *testing.T) {
	d := newDeparting(t, 4, 3, 2, 1)
	d.precommit(0, theBlock)
	vote := d.sign(1, cmttypes.BlockID{})
	vote.ExtensionSignature = nil
	require.False(t, (&Reactor{hold: d.hold, height: lastHeight}).keeps(vote.ToProto(), p2p.Envelope{}))
}

func TestAnAlteredCopyDoesNotReplaceAHeldVote(t *testing.T) {
	d := newDeparting(t, 4, 3, 2, 1)
	d.precommit(0, theBlock)
	d.precommit(1, theBlock)
	altered := d.sign(1, theBlock)
	altered.ExtensionSignature, altered.Timestamp = nil, altered.Timestamp.Add(time.Second)
	require.True(t, d.keeps(altered, p2p.Envelope{Message: &consensusproto.Vote{Vote: altered.ToProto()}}, &d.round, d.now))
	d.release()
	require.True(t, d.commits())
}

func TestAQuorumFromAFarRoundIsHeldAndOneValidatorOpensFewSuch(t *testing.T) {
	d := newDeparting(t, 4, 3, 2, 1)
	kept := func(index, round int32) bool {
		vote := cmttypes.MakeVoteNoError(t, d.keys[index], "chain", index, lastHeight, round, cmtproto.PrecommitType, theBlock, d.now)
		vote.ExtensionSignature = nil
		return d.keeps(vote, p2p.Envelope{}, &d.round, d.now)
	}
	require.True(t, kept(1, 7), "with the node's own vote it would be a quorum")
	for round := range int32(100) {
		kept(3, 10+round)
	}
	require.Len(t, d.ballots, 1+roundsAhead)
}

func TestABlockIsLastOnlyIfThoseWhoStayCannotCommitIt(t *testing.T) {
	set := newDeparting(t, 34, 33, 32, 1).chain.Validators
	require.True(t, IsLast(set, cmttypes.NewValidatorSet(set.Validators[1:])))
	require.False(t, IsLast(set, cmttypes.NewValidatorSet(set.Validators[:2])))
	require.True(t, IsHeld(set, cmttypes.NewValidatorSet(set.Validators[1:])))
	require.False(t, IsHeld(set, cmttypes.NewValidatorSet(set.Validators[:2])))
}

// One old validator of four signs its precommit for the last block a second time, a millisecond later. That is no evidence against it.
func TestAHeldPrecommitThatIsSignedAgainIsStillHeld(t *testing.T) {
	d := newDeparting(t, 1, 1, 1, 1)
	for index := range 3 {
		d.precommit(index, theBlock)
	}
	require.False(t, d.commits(), "the third is held")
	d.now = d.now.Add(time.Millisecond)
	d.precommit(2, theBlock)
	require.False(t, d.commits(), "the last block is committed, and no next validator has it")
}

func TestAVoteForASecondBlockIsHeldAndThenShownAsEvidence(t *testing.T) {
	other := cmttypes.BlockID{Hash: theBlock.PartSetHeader.Hash, PartSetHeader: theBlock.PartSetHeader}
	d := newDeparting(t, 1, 1, 1, 1)
	require.NoError(t, d.round.Votes.SetPeerMaj23(0, cmtproto.PrecommitType, "a stranger", theBlock))
	d.precommit(0, theBlock)
	d.precommit(1, theBlock)
	d.precommit(2, other)
	d.precommit(2, theBlock)
	require.False(t, d.commits())
	require.Len(t, d.end(&d.round), 1)
}

// Consensus counts the node's own precommit unseen, and so may go on while a peer's is on its way to the hold.
func TestAHoldKeepsNoVoteOnceConsensusHasGoneOnToASmallerSet(t *testing.T) {
	d := newDeparting(t, 10, 1, 1, 1)
	vote := d.sign(1, theBlock)
	vote.ExtensionSignature = nil
	after := &cstypes.RoundState{Height: lastHeight + 1, Votes: cstypes.NewHeightVoteSet("chain", lastHeight+1, d.chain.NextValidators)}
	require.NotPanics(t, func() { require.False(t, d.keeps(vote, p2p.Envelope{}, after, d.now)) })
}
