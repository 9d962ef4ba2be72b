package signer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// CometBFT reads our file after each vote, and ours is restarted from its file now and then.
func TestALocalKeySignsTheVotesThatCometBFTsWouldAndKeepsTheSameState(t *testing.T) {
	folder, chainID := t.TempDir(), strings.Repeat("c", types.MaxChainIDLen)
	keyFile, theirFile, ourFile := filepath.Join(folder, "key"), filepath.Join(folder, "theirs"), filepath.Join(folder, "ours")
	rapid.Check(t, func(t *rapid.T) {
		theirs := privval.GenFilePV(keyFile, theirFile)
		theirs.Save()
		require.NoError(t, writeSignState(ourFile, proof{}))
		ours := &recorded{PrivValidator: &local{key: theirs.Key.PrivKey}, path: ourFile}
		for range 12 {
			vote := cmtproto.Vote{
				Type:   rapid.SampledFrom([]cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType}).Draw(t, "type"),
				Height: rapid.Int64Range(1, 3).Draw(t, "height"), Round: rapid.Int32Range(0, 1).Draw(t, "round"), Timestamp: time.Now().UTC(),
			}
			if rapid.Bool().Draw(t, "for a block") {
				vote.BlockID = cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
			}
			want := vote
			refusal := theirs.SignVote(chainID, &want)
			require.Equal(t, refusal == nil, ours.SignVote(chainID, &vote) == nil)
			require.Equal(t, want.Signature, vote.Signature)
			if refusal == nil {
				require.Equal(t, want, vote)
			}
			require.Equal(t, theirs.LastSignState.SignBytes, privval.LoadFilePV(keyFile, ourFile).LastSignState.SignBytes)
			if rapid.Bool().Draw(t, "restart") {
				last, err := readSignState(theirFile, chainID, theirs.Key.PubKey)
				require.NoError(t, err)
				ours = &recorded{PrivValidator: &local{theirs.Key.PrivKey, last}, path: ourFile}
			}
		}
	})
}

func TestASignStateIsOverwrittenOnlyWhileItIsTheSectorWhoseNameWasSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	signer, height := &recorded{PrivValidator: types.NewMockPV(), path: path}, int64(1e9)
	overwrites := func(chainID string) bool {
		before, _ := os.Open(path)
		defer before.Close()
		height++
		block := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
		require.NoError(t, signer.SignVote(chainID, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, BlockID: block, Timestamp: time.Now()}))
		was, _ := before.Stat()
		is, err := os.Stat(path)
		require.NoError(t, err)
		return os.SameFile(was, is)
	}
	require.False(t, overwrites("chain"))
	require.True(t, overwrites(strings.Repeat("c", types.MaxChainIDLen)))
	require.NoError(t, writeSignState(path, proof{}))
	require.False(t, overwrites("chain"), "somebody has replaced it")
	require.False(t, overwrites(strings.Repeat("c", sector)))
	require.False(t, overwrites("chain"))
}
