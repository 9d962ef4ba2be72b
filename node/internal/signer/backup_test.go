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

// On a chain with vote extensions, no node counts a precommit that lacks its own.
func TestAPrecommitThatOnlyTheBackupRemembersKeepsItsExtension(t *testing.T) {
	config := Config{ChainID: "chain", Signer: types.NewMockPV(), BackupFile: filepath.Join(t.TempDir(), "sign state backup")}
	g, err := New(config)
	require.NoError(t, err)
	block := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	longer := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: block, Extension: make([]byte, 3*backupBytes)}
	precommit := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 2, BlockID: block, Extension: make([]byte, 2*backupBytes)}
	for _, vote := range []*cmtproto.Vote{longer, precommit, {Type: cmtproto.PrevoteType, Height: 2, Round: 1}} {
		require.NoError(t, g.signVote("chain", vote))
	}

	g, err = New(config)
	require.NoError(t, err)
	require.Len(t, g.held.earlier, 2)
	require.Empty(t, g.held.earlier[0].ExtensionSignature)
	require.Equal(t, precommit.Extension, g.held.earlier[1].Extension)
	require.NotEmpty(t, g.held.earlier[1].ExtensionSignature)
	require.Equal(t, precommit.ExtensionSignature, g.held.earlier[1].ExtensionSignature)
}
