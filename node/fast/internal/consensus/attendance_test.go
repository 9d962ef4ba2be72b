package consensus

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestOnlyAProposerThatIsPresentIsGivenLongerInEachRound(t *testing.T) {
	const first = 8 * time.Second
	for _, usual := range []time.Duration{first, 3 * first} {
		require.Equal(t, usual, present.timeout(usual, first))
		require.Equal(t, 2*time.Second, doubtful.timeout(usual, first))
		require.Equal(t, 250*time.Millisecond, absent.timeout(usual, first))
	}
}

func TestEitherKindOfVoteLosesARoundButOnlyIfItIsForNoBlock(t *testing.T) {
	set, keys := cmttypes.RandValidatorSet(6, 1)
	block := cmttypes.BlockID{Hash: make([]byte, 32), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		votes := voters{set, cstypes.NewHeightVoteSet("chain", 1, set)}
		for index, choice := range []cmttypes.BlockID{block, block, block, {}, {}} {
			require.False(t, votes.haveLost(0), "%v, after %d votes", kind, index)
			vote := cmttypes.MakeVoteNoError(t, keys[index], "chain", int32(index), 1, 0, kind, choice, time.Now())
			vote.ExtensionSignature = nil
			_, err := votes.votes.AddVote(vote, "", false)
			require.NoError(t, err)
		}
		require.True(t, votes.haveLost(0), kind)
	}
}

func TestALateRoundEndsEarlyOnlyIfItsProposerIsNotPresent(t *testing.T) {
	require.True(t, present.mayEndEarly(0))
	require.False(t, present.mayEndEarly(100))
	require.True(t, absent.mayEndEarly(100), "many in a row must not cost in proportion to their square")
}
