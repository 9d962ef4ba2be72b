package comet_test

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/module/verified"
)

func TestConsensusThatVerifiesOnceSavesPlainKeysAndRefusesAForgedCommit(t *testing.T) {
	c := build(t)
	env, err := c.ConfigureRPC()
	require.NoError(t, err)
	machine := env.ConsensusState.(*comet.Consensus)
	require.NoError(t, comet.VerifyOnce(machine, verified.NewSignatures()))
	c.runTo(t, 4)

	state := machine.GetState()
	require.NotEqual(t, ed25519.KeyType, state.LastValidators.Validators[0].PubKey.Type())
	saved, err := env.StateStore.Load()
	require.NoError(t, err)
	require.Equal(t, state.Validators.Hash(), saved.LastValidators.Hash())
	_, err = machine.GetRoundStateJSON()
	require.NoError(t, err)

	commit := c.BlockStore().LoadSeenCommit(state.LastBlockHeight)
	verify := func() error {
		return state.LastValidators.VerifyCommit(state.ChainID, state.LastBlockID, commit.Height, commit)
	}
	require.NoError(t, verify())
	commit.Signatures[0].Timestamp = commit.Signatures[0].Timestamp.Add(1)
	require.ErrorContains(t, verify(), "wrong signature")
}
