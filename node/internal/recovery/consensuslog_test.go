package recovery

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/stretchr/testify/require"
)

// The node goes by the text of CometBFT's complaint.
func TestAConsensusLogThatCannotBeWrittenCallsForARestart(t *testing.T) {
	r, _ := New(cmtconfig.DefaultConfig().SetRoot(t.TempDir()), log.NewNopLogger())
	wal, err := consensus.NewWAL(filepath.Join(t.TempDir(), "wal"))
	require.NoError(t, err)
	wal.SetLogger(r.Overhear(cmtlog.NewNopLogger()).With("module", "consensus"))
	wal.SetFlushInterval(10 * time.Millisecond)
	require.NoError(t, wal.Start())
	defer wal.Wait()
	defer wal.Stop() //nolint:errcheck // it fails only if it has stopped

	path := wal.Group().Head.Path
	require.Eventually(t, func() bool { // it opens the file anew every second
		return os.RemoveAll(path) == nil && os.Mkdir(path, 0o700) == nil
	}, time.Minute, time.Millisecond)
	for deadline := time.After(time.Minute); ; {
		_ = wal.Write(consensus.EndHeightMessage{}) // into its buffer, since CometBFT 0.40 flushes no idle log
		select {
		case reason := <-r.Restarts():
			require.Contains(t, reason, "consensus WAL")
			return
		case <-deadline:
			t.Fatal("it has asked for no restart")
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// The chunked store panics at a failed write, and CometBFT reports that so.
func TestConsensusThatAFailedWriteHasStoppedCallsForARestart(t *testing.T) {
	r, _ := New(cmtconfig.DefaultConfig().SetRoot(t.TempDir()), log.NewNopLogger())
	r.Overhear(cmtlog.NewNopLogger()).Error("CONSENSUS FAILURE!!!", "err", &os.PathError{Op: "sync", Path: "log", Err: syscall.EIO})
	r.ConsensusStopped(1)
	require.NotEmpty(t, r.Restarts(), "the node stays up")
}

// CometBFT drops the vote that it was about to sign, and never comes back to it.
func TestOneFailedSyncOfTheConsensusLogCallsForARestart(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	r, _ := New(config, log.NewNopLogger())
	fail := func(path string) {
		r.Overhear(cmtlog.NewNopLogger()).Error("failed signing vote", "err", &os.PathError{Op: "sync", Path: path, Err: syscall.EIO})
	}
	fail(config.PrivValidatorStateFile())
	require.Empty(t, r.Restarts())
	fail(config.Consensus.WalFile())
	require.NotEmpty(t, r.Restarts())
}
