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

	"changeover/rehearsal/behaviour"
)

func TestARivalVoteIsEvidenceAndASkewedOneStillVerifies(t *testing.T) {
	const chainID = "test"
	dir, key, now := t.TempDir(), ed25519.GenPrivKey(), time.Unix(1e9, 0).UTC()
	require.NoError(t, behaviour.Write(filepath.Join(dir, "behaviour"), behaviour.Behaviour{Equivocate: true, Skew: -time.Hour}))
	rivals := make(informer, 1)
	s := &signer{privval.NewFilePV(key, "", filepath.Join(dir, "state")), behaviour.Watch(filepath.Join(dir, "behaviour")), key, rivals}

	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 3, Timestamp: now, ValidatorAddress: key.PubKey().Address()}
	require.NoError(t, s.SignVote(chainID, vote))
	require.Equal(t, now.Add(-time.Hour), vote.Timestamp)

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
