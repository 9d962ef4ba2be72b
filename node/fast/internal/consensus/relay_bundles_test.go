package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/inflow"
)

// bundled delivers a vote, and reports whether it was left to its peer's queue.
func (r *relaying) bundled(message *consensusproto.Vote, from int) (queued bool) {
	p := r.peers[from]
	p.queue = inflow.NewQueue(p.Peer)
	p.Set(peerKey, p)
	encoded, err := message.Vote.Marshal()
	require.NoError(r.t, err)
	require.NoError(r.t, (&Reactor{relay: r.relay}).receiveBundled(p.Peer, &gogotypes.BytesValue{Value: encoded}))
	return p.queue.Len() > 0
}

func (r *relaying) count(message *consensusproto.Vote) bool {
	counted, err := cmttypes.VoteFromProto(message.Vote)
	require.NoError(r.t, err)
	return r.counted(counted)
}

func TestCopiesOfABundledVoteReachConsensusOnlyUntilItHasCountedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelaying(t)
		vote := r.signedVote(5, 0, cmtproto.PrevoteType, cmttypes.BlockID{})
		require.False(t, r.bundled(vote, 0) || r.bundled(vote, 1))
		r.check()
		require.Equal(t, []int{0, 0, 1}, r.sent())
		require.Len(t, r.handOver(), 1)

		afterCopies := func() int {
			require.False(t, r.bundled(vote, 1) || r.bundled(vote, 2))
			time.Sleep(2 * countTime)
			return len(r.handOver())
		}
		require.Equal(t, 1, afterCopies(), "consensus has discarded it")
		require.Equal(t, 1, afterCopies())
		require.True(t, r.count(vote))
		require.Zero(t, afterCopies())
		require.Equal(t, []int{0, 0, 0}, r.sent())
	})
}

func TestAForgeryInABundleIsNotPassedOnAndHidesNoTrueVote(t *testing.T) {
	r := newRelaying(t)
	vote := r.signedVote(5, 0, cmtproto.PrevoteType, cmttypes.BlockID{})
	for i := range time.Duration(3) {
		forged := *vote.Vote
		forged.Timestamp = forged.Timestamp.Add(1 + i)
		r.bundled(&consensusproto.Vote{Vote: &forged}, 0)
	}
	r.bundled(vote, 1)
	r.check()
	require.Equal(t, vote.Vote.Timestamp.UnixNano(), r.peers[2].Peer.(*wire).sent[0].(*consensusproto.Vote).Vote.Timestamp.UnixNano())
	require.Equal(t, []int{1, 0, 1}, r.sent())
	require.Len(t, r.copies, 1)
}

func TestConsensusGetsEveryBundledVoteThatTheRelayDoesNotTake(t *testing.T) {
	r := newRelaying(t)
	block := cmttypes.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}
	vote, conflicting := r.signedVote(5, 0, cmtproto.PrevoteType, cmttypes.BlockID{}), r.signedVote(5, 0, cmtproto.PrevoteType, block)
	require.False(t, r.bundled(vote, 0) || r.bundled(conflicting, 1))
	r.check()
	require.Len(t, r.handOver(), 2)
	require.False(t, r.count(conflicting))
	require.True(t, r.bundled(conflicting, 2))
	require.True(t, r.bundled(r.signedVote(5, 7, cmtproto.PrevoteType, block), 0), "a far round")
	seatless := r.signedVote(5, 1, cmtproto.PrevoteType, block)
	seatless.Vote.ValidatorIndex = 4
	require.True(t, r.bundled(seatless, 0))

	r.peers[2].listed = false
	require.True(t, r.bundled(vote, 2), "a stranger's are screened")
	require.Equal(t, []int{0, 1, 1}, r.sent())
}

func TestTheVotesOfPastHeightsAreForgotten(t *testing.T) {
	r := newRelaying(t)
	r.bundled(r.signedVote(5, 0, cmtproto.PrevoteType, cmttypes.BlockID{}), 0)
	r.check()
	r.enter(7, 0)
	r.chain.LastBlockHeight = 6
	r.learn(r.chain)
	require.Empty(t, r.copies)
	require.Empty(t, r.handOver())
}

func TestGossipSleepsUntilSomethingHappensOrItsNapIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &activity{lasts: napTime / 5}
		slept := func() time.Duration {
			began := time.Now()
			a.await(nil)
			return time.Since(began)
		}
		require.Equal(t, napTime, slept())
		time.AfterFunc(time.Millisecond, a.stir)
		require.Equal(t, time.Millisecond, slept())
		time.Sleep(a.lasts / 2)
		require.Zero(t, slept(), "it was in its own sleep at the stir")
		time.Sleep(a.lasts)
		require.Equal(t, napTime-time.Millisecond-a.lasts/2-a.lasts, slept(), "all naps end together")
		require.Equal(t, napTime, slept())
	})
}
