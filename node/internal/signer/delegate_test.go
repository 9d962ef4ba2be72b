package signer

import (
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// CometBFT's file signer keeps the same high-water mark as the remote ones, and fails any request below it.
func TestADelegationCostsNoVote(t *testing.T) {
	key, delegate := ed25519.GenPrivKey(), ed25519.GenPrivKey().PubKey()
	signer := privval.NewFilePV(key, "", filepath.Join(t.TempDir(), "state.json"))
	g, err := New(Config{ChainID: simChain, Signer: signer})
	require.NoError(t, err)
	vote := func(height int64, step cmtproto.SignedMsgType) {
		require.NoError(t, g.SignVote(simChain, &cmtproto.Vote{Height: height, Type: step}))
	}
	delegatedAt := func(decided int64) int64 {
		delegation, err := g.Delegate(delegate, decided)
		require.NoError(t, err)
		if delegation == nil {
			return 0
		}
		named, err := delegation.Delegate(key.PubKey(), simChain, decided)
		require.NoError(t, err)
		require.Equal(t, delegate, named)
		return delegation.Height
	}

	_, err = g.Delegate(delegate, 5)
	require.ErrorIs(t, err, errCatchingUp)
	g.judge.standing = sure

	vote(6, cmtproto.PrevoteType)
	require.Zero(t, delegatedAt(5), "the key has moved on")
	vote(6, cmtproto.PrecommitType)
	vote(7, cmtproto.PrevoteType)
	require.EqualValues(t, 6, delegatedAt(6), "it was signed between the heights")
	vote(7, cmtproto.PrecommitType)
	require.EqualValues(t, 7, delegatedAt(7))
	require.EqualValues(t, 7, delegatedAt(7), "the signer is not asked twice")
	vote(8, cmtproto.PrevoteType)

	signer.LastSignState.Height = 10 // as when it serves a second node too
	delegation, err := g.Delegate(delegate, 9)
	require.ErrorContains(t, err, "height regression")
	require.Nil(t, delegation)
}
