package signer

import (
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// CometBFT's file signer keeps the same high-water mark as the remote ones, and fails any request below it.
func TestAGrantCostsNoVote(t *testing.T) {
	key, grantee := ed25519.GenPrivKey(), ed25519.GenPrivKey().PubKey()
	signer := privval.NewFilePV(key, "", filepath.Join(t.TempDir(), "state.json"))
	g, err := New(Config{ChainID: simChain, Signer: signer})
	require.NoError(t, err)
	vote := func(height int64, step cmtproto.SignedMsgType) {
		require.NoError(t, g.SignVote(simChain, &cmtproto.Vote{Height: height, Type: step}))
	}
	grantedAt := func(decided int64) int64 {
		grant, err := g.Grant(grantee, decided)
		require.NoError(t, err)
		if grant == nil {
			return 0
		}
		named, err := grant.Grantee(key.PubKey(), simChain, decided)
		require.NoError(t, err)
		require.Equal(t, grantee, named)
		return grant.Height
	}

	_, err = g.Grant(grantee, 5)
	require.ErrorIs(t, err, errCatchingUp)
	g.policy.standing = sure

	vote(6, cmtproto.PrevoteType)
	require.Zero(t, grantedAt(5), "the key has moved on")
	vote(6, cmtproto.PrecommitType)
	vote(7, cmtproto.PrevoteType)
	require.EqualValues(t, 6, grantedAt(6), "it was signed between the heights")
	vote(7, cmtproto.PrecommitType)
	require.EqualValues(t, 7, grantedAt(7))
	require.EqualValues(t, 7, grantedAt(7), "the signer is not asked twice")
	vote(8, cmtproto.PrevoteType)

	signer.LastSignState.Height = 10 // as when it serves a second node too
	grant, err := g.Grant(grantee, 9)
	require.ErrorContains(t, err, "height regression")
	require.Nil(t, grant)
}

// A signer that has given a grant signs nothing more at its height, so only the commit could decide that again.
func TestTheCommitIsKeptWithAGrant(t *testing.T) {
	signer := privval.NewFilePV(ed25519.GenPrivKey(), "", filepath.Join(t.TempDir(), "state.json"))
	g, err := New(Config{ChainID: simChain, Signer: signer})
	require.NoError(t, err)
	g.policy.standing = sure
	commit := &types.ExtendedCommit{Height: 7}
	g.signStateBackup.path, g.signStateBackup.remote = filepath.Join(t.TempDir(), "backup.json"), true
	g.signStateBackup.loadCommit = func(height int64) *types.ExtendedCommit {
		require.Equal(t, commit.Height, height)
		return commit
	}
	_, err = g.Grant(ed25519.GenPrivKey().PubKey(), commit.Height)
	require.NoError(t, err)
	require.Equal(t, commit.Height, g.signStateBackup.commitHeight)
	require.FileExists(t, g.signStateBackup.path)
}
