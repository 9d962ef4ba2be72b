package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const prevoters, theirQuorum = 36, 25

var proposedBlock = cmttypes.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}

// afterPrevotes has passed on so many for one block, of a large set.
func afterPrevotes(t *testing.T, count int32) *relaying {
	r := newRelaying(t)
	r.chain.Validators, r.keys = cmttypes.RandValidatorSet(prevoters, 1)
	r.chain.NextValidators = r.chain.Validators.CopyIncrementProposerPriority(1)
	r.learn(r.chain)
	for validator := range count {
		require.Equal(t, 1, r.takes(validator, cmtproto.PrevoteType, proposedBlock))
	}
	r.sent()
	return r
}

// takes delivers a vote, and counts those that consensus then gets.
func (r *relaying) takes(validator int32, kind cmtproto.SignedMsgType, block cmttypes.BlockID) int {
	vote := cmttypes.MakeVoteNoError(r.t, r.keys[validator], testChain, validator, 5, 0, kind, block, time.Now())
	vote.ExtensionSignature = nil
	require.False(r.t, r.bundled(&consensusproto.Vote{Vote: vote.ToProto()}, 0))
	r.check()
	return len(r.handOver())
}

func TestAPrevoteAfterItsQuorumIsTakenOnlyIfTheHeightStaysUndecided(t *testing.T) {
	for _, decided := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := afterPrevotes(t, theirQuorum)
			require.Zero(t, r.takes(theirQuorum, cmtproto.PrevoteType, proposedBlock))
			require.Equal(t, []int{0, 0, 0}, r.sent())
			require.Equal(t, 1, r.takes(theirQuorum, cmtproto.PrecommitType, proposedBlock))
			require.Equal(t, []int{0, 1, 1}, r.sent())

			if decided {
				r.enter(6, 0)
			}
			time.Sleep(2 * surplusTime)
			if r.check(); decided {
				require.Equal(t, []int{0, 0, 0}, r.sent())
				return
			}
			require.Len(t, r.handOver(), 1)
			require.Equal(t, []int{0, 1, 1}, r.sent())
			require.Equal(t, 1, r.takes(theirQuorum+1, cmtproto.PrevoteType, proposedBlock))
		})
	}
}

func TestConsensusGetsBothOfTwoPrevotesThoughOneWasSurplus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := afterPrevotes(t, theirQuorum)
		require.Zero(t, r.takes(theirQuorum, cmtproto.PrevoteType, proposedBlock))
		require.Equal(t, 2, r.takes(theirQuorum, cmtproto.PrevoteType, cmttypes.BlockID{}))
	})
}

func TestAPrevoteForOtherPartsOfTheSameHashMakesNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, other := afterPrevotes(t, theirQuorum-1), proposedBlock
		other.PartSetHeader.Total++
		require.Equal(t, 1, r.takes(theirQuorum-1, cmtproto.PrevoteType, other))
		require.Equal(t, 1, r.takes(theirQuorum, cmtproto.PrevoteType, proposedBlock))
	})
}
