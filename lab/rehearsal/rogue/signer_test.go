package rogue

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/behaviour"
)

func TestARivalVoteIsEvidenceAndASkewedOneStillVerifies(t *testing.T) {
	const chainID = "test"
	dir, key, now := t.TempDir(), ed25519.GenPrivKey(), time.Now().UTC()
	require.NoError(t, behaviour.Write(filepath.Join(dir, "behaviour"), behaviour.Behaviour{Equivocate: true, Skew: time.Hour}))
	rivals := make(informer, 1)
	s := &signer{privval.NewFilePV(key, "", filepath.Join(dir, "state")), behaviour.Watch(filepath.Join(dir, "behaviour")), key, rivals, nil}

	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 3, Timestamp: now, ValidatorAddress: key.PubKey().Address()}
	require.NoError(t, s.SignVote(chainID, vote))
	require.False(t, vote.Timestamp.Before(now.Add(time.Hour)))

	pair := <-rivals
	genuine, err := types.VoteFromProto(vote)
	require.NoError(t, err)
	rival, err := types.VoteFromProto(&pair[1])
	require.NoError(t, err)
	set := types.NewValidatorSet([]*types.Validator{types.NewValidator(key.PubKey(), 1)})
	proof, err := types.NewDuplicateVoteEvidence(genuine, rival, now, set)
	require.NoError(t, err)
	require.NoError(t, proof.ValidateBasic())
	require.NoError(t, evidence.VerifyDuplicateVote(proof, chainID, set))
}

func TestAWrongClockNeitherCompoundsNorTurnsTheChainsTimeBack(t *testing.T) {
	at := time.UnixMilli
	for name, c := range map[string]struct{ honest, clock, lastVote, want int64 }{
		"fast":                        {honest: 10_000, clock: 40_000, lastVote: 9_000, want: 40_000},
		"fast, and so is the chain":   {honest: 39_001, clock: 40_000, lastVote: 39_000, want: 40_000},
		"slow by less than a block":   {honest: 10_000, clock: 9_800, lastVote: 9_000, want: 9_800},
		"slow by more":                {honest: 10_000, clock: 2_000, lastVote: 9_000, want: 9_001},
		"slow, while another is fast": {honest: 10_000, clock: 2_000, lastVote: 39_000, want: 10_000},
	} {
		s := &signer{commit: func(int64) *types.Commit {
			return &types.Commit{Signatures: []types.CommitSig{{}, {Timestamp: at(c.lastVote)}}}
		}}
		require.Equal(t, at(c.want), s.skewed(&cmtproto.Vote{Timestamp: at(c.honest)}, at(c.clock)), name)
	}
}
