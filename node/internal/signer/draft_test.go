package signer

import (
	"os"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// The two are written side by side. A backup that got ahead would have every validator say, after one loss of power, that it had lost its sign state.
func TestTheBackupHasEachSignatureThatLeavesAndNoneThatTheSignStateLacks(t *testing.T) {
	data, backup, key := t.TempDir(), filepath.Join(t.TempDir(), backupFileName), keyNumber(0)
	recorder := &recorded{PrivValidator: &local{key: key}, path: filepath.Join(data, "state.json")}
	g, err := New(Config{ChainID: simChain, Signer: recorder, recorder: recorder, CallKey: key, SignStateFile: recorder.path, BackupFile: backup})
	require.NoError(t, err)
	g.policy.standing = sure
	precommit := func(height int64) *cmtproto.Vote {
		return &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: blockNumber(1), Timestamp: timeAt(0), Extension: []byte{byte(height)}}
	}
	requireKept := func(height int64) {
		kept := readBackup(new(reader), backup, simChain, key.PubKey())
		require.Equal(t, height, kept.last[stepPrecommit-1].At.Height)
		require.Equal(t, []byte{byte(height)}, kept.extension.Data)
		require.False(t, kept.copied || kept.damaged)
	}
	for height := int64(1); height <= 3; height++ {
		require.NoError(t, g.SignVote(simChain, precommit(height)))
		requireKept(height)
	}

	require.NoError(t, os.Remove(recorder.path))
	require.NoError(t, os.MkdirAll(filepath.Join(recorder.path, "in the way"), 0o700))
	require.Error(t, g.SignVote(simChain, precommit(4)))
	require.FileExists(t, backup+".new")
	requireKept(3)

	require.NoError(t, os.RemoveAll(recorder.path))
	require.NoError(t, g.SignVote(simChain, precommit(5)))
	requireKept(5)
}
