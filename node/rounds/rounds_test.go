package rounds

import (
	"bytes"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestOnlyAProposerThatCouldHaveVotedAndDidNotIsHurried(t *testing.T) {
	const chainID, usual = "chain", 8 * time.Second
	set, keys := cmttypes.RandValidatorSet(4, 1)
	strangers, _ := cmttypes.RandValidatorSet(4, 1)
	proposer, _ := set.GetByAddress(set.GetProposer().Address)
	vote := func(index int32, height int64, kind cmtproto.SignedMsgType) *cmttypes.Vote {
		return cmttypes.MakeVoteNoError(t, keys[index], chainID, index, height, 0, kind, cmttypes.BlockID{}, time.Now())
	}
	after := func(last *cmttypes.ValidatorSet) *cstypes.RoundState {
		return &cstypes.RoundState{
			Height: 5, Validators: set, LastValidators: last, Votes: cstypes.NewHeightVoteSet(chainID, 5, set),
			LastCommit: cmttypes.NewVoteSet(chainID, 4, 0, cmtproto.PrecommitType, last),
		}
	}
	wait := func(state *cstypes.RoundState, round int32, step cstypes.RoundStepType) time.Duration {
		return shortened(timeout{usual, 5, round, step}, state, usual)
	}

	state := after(set)
	require.Equal(t, usual/absentShare, wait(state, 0, cstypes.RoundStepPropose))
	_, err := state.LastCommit.AddVote(vote(proposer, 4, cmtproto.PrecommitType))
	require.NoError(t, err)
	require.Equal(t, usual, wait(state, 0, cstypes.RoundStepPropose))

	state = after(strangers)
	require.Equal(t, usual, wait(state, 0, cstypes.RoundStepPropose), "a new set has had no chance yet")
	require.Equal(t, usual/absentShare, wait(state, 1, cstypes.RoundStepPropose))
	_, err = state.Votes.AddVote(vote(proposer, 5, cmtproto.PrevoteType), "", false)
	require.NoError(t, err)
	require.Equal(t, usual, wait(state, 1, cstypes.RoundStepPropose))

	for index := range int32(3) {
		require.Equal(t, usual, wait(state, 0, cstypes.RoundStepPrecommitWait))
		_, err = state.Votes.AddVote(vote(index, 5, cmtproto.PrecommitType), "", false)
		require.NoError(t, err)
	}
	require.Zero(t, wait(state, 0, cstypes.RoundStepPrecommitWait))
}

// wire is a connection that keeps what is sent on it.
type wire struct {
	*mock.Peer
	sent []any
}

func (w *wire) Send(e p2p.Envelope) bool {
	w.sent = append(w.sent, e.Message)
	return true
}

func (w *wire) TrySend(e p2p.Envelope) bool { return w.Send(e) }

func newPeer(f *fetcher) (*peer, *wire) {
	w := &wire{Peer: mock.NewPeer(nil)}
	return &peer{Peer: w, fetcher: f}, w
}

func TestAPartIsAskedOfOnePeerAtATimeUntilConsensusHasIt(t *testing.T) {
	block := cmttypes.NewPartSetFromData(bytes.Repeat([]byte{1}, 100_000), cmttypes.BlockPartSizeBytes)
	encoded, err := block.GetPart(0).ToProto()
	require.NoError(t, err)
	part := &consensusproto.BlockPart{Height: 5, Part: *encoded}

	sender, out := newPeer(newFetcher(nil))
	require.True(t, sender.Send(p2p.Envelope{Message: part}))
	offer := out.sent[0].(*Notice)

	f, now := newFetcher(nil), time.Now()
	state := &cstypes.RoundState{Height: 5, ProposalBlockParts: cmttypes.NewPartSetFromHeader(block.Header())}
	var wires []*wire
	for range 3 {
		p, w := newPeer(f)
		f.offered(offer, p)
		wires = append(wires, w)
	}
	asked := func(at time.Duration) (counts []int) {
		f.ask(state, now.Add(at))
		for _, w := range wires {
			counts = append(counts, len(w.sent))
		}
		return counts
	}
	require.Equal(t, []int{1, 0, 0}, asked(0))
	require.Equal(t, []int{1, 0, 0}, asked(answerTime/2))
	require.Equal(t, []int{1, 1, 0}, asked(2*answerTime))

	sender.serve(wires[1].sent[0].(*Notice))
	sender.serve(wires[1].sent[0].(*Notice))
	require.Equal(t, []any{offer, part}, out.sent, "once for each offer")
	_, err = state.ProposalBlockParts.AddPart(block.GetPart(0))
	require.NoError(t, err)
	require.Equal(t, []int{1, 1, 0}, asked(4*answerTime))
	require.Empty(t, f.offers)
	require.Empty(t, f.open)
}
