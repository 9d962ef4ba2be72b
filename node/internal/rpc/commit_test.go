package rpc

import (
	"testing"
	"time"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestTheNewestCommitOfAnOverlapGainsTheOldSeatsLateVotes(t *testing.T) {
	const chain, height = "chain", 7
	newcomer, old := cmttypes.NewMockPV(), cmttypes.NewMockPV()
	oldSet := cmttypes.NewValidatorSet([]*cmttypes.Validator{old.ExtractIntoValidator(100)})
	set := cmttypes.NewValidatorSet([]*cmttypes.Validator{newcomer.ExtractIntoValidator(1e12), old.ExtractIntoValidator(1)})
	hash := make([]byte, 32)
	block := cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}
	votes := cmttypes.NewVoteSet(chain, height, 0, cmtproto.PrecommitType, set)
	precommit := func(key cmttypes.PrivValidator, index int32) {
		vote := cmttypes.MakeVoteNoError(t, key, chain, index, height, 0, cmtproto.PrecommitType, block, time.Now())
		vote.ExtensionSignature = nil
		_, err := votes.AddVote(vote)
		require.NoError(t, err)
	}
	precommit(newcomer, 0)
	seen := votes.MakeExtendedCommit(cmttypes.ABCIParams{}).ToCommit()
	trustLevel := cmtmath.Fraction{Numerator: 2, Denominator: 3}
	require.Error(t, oldSet.VerifyCommitLightTrusting(chain, seen, trustLevel))

	state := &comet.RoundState{Height: height + 1, Step: comet.RoundStepNewHeight, LastCommit: votes, LastValidators: set}
	signedBefore := []cmttypes.CommitSig{{ValidatorAddress: set.Validators[1].Address}}
	require.True(t, awaitsOldSeats(height, signedBefore, state, state.CommitTime))
	require.False(t, awaitsOldSeats(height, nil, state, state.CommitTime), "it was absent from the last commit too")
	require.False(t, awaitsOldSeats(height, signedBefore, state, state.CommitTime.Add(time.Second)))

	precommit(old, 1)
	require.False(t, awaitsOldSeats(height, signedBefore, state, state.CommitTime))
	fuller := withLateVotes(seen, state)
	require.NoError(t, set.VerifyCommit(chain, block, height, fuller))
	require.NoError(t, oldSet.VerifyCommitLightTrusting(chain, fuller, trustLevel))
	require.Equal(t, cmttypes.BlockIDFlagAbsent, seen.Signatures[1].BlockIDFlag, "the block store's own is left alone")
}
