package signer

import (
	"os"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A folder stands in for a file that can't be written, since permissions don't bind root.
func TestAPrecommitIsWithheldWhileAStaleKeepsakeRemains(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sign state backup")
	obstacle := filepath.Join(path, "obstacle")
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	g, err := New(Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: path})
	require.NoError(t, err)

	require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1}))
	precommit := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1}
	require.ErrorIs(t, g.signVote("chain", precommit), errStaleBackup)
	require.Empty(t, precommit.Signature)

	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, g.signVote("chain", precommit), "it still can't be written, but now it can be removed")
	require.NotEmpty(t, precommit.Signature)
	require.NoFileExists(t, path)
}
