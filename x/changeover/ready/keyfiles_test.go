package ready

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"
)

func homeWithKey(t *testing.T) (*cmtconfig.Config, *privval.FilePV) {
	config := newRunning(t).config
	key := privval.GenFilePV(config.PrivValidatorKeyFile(), config.PrivValidatorStateFile())
	key.Save()
	return config, key
}

func signedAt(t *testing.T, config *cmtconfig.Config, height int64) {
	require.NoError(t, os.WriteFile(config.PrivValidatorStateFile(), fmt.Appendf(nil, `{"height": "%d"}`, height), 0o600))
}

func atHeight10() (int64, error) { return 10, nil }

func TestASignStateThatIsResetUnderARunningNodeTakesARestart(t *testing.T) {
	config, _ := homeWithKey(t)
	signedAt(t, config, 500_000)
	own, beside := ReadKeyFiles(config, nil), &rpcNode{keys: readKeyFiles(config)}
	require.ErrorContains(t, own.check(atHeight10), "so the key would not sign")

	signedAt(t, config, 0)
	beside.noteCall(os.ErrDeadlineExceeded)
	beside.noteCall(nil)
	require.ErrorContains(t, own.check(atHeight10), "restart the node")
	require.ErrorContains(t, beside.keys.check(atHeight10), "restart the node")

	beside.noteCall(fmt.Errorf("post failed: %w", syscall.ECONNREFUSED))
	beside.noteCall(nil)
	require.NoError(t, beside.keys.check(atHeight10))
	require.NoError(t, ReadKeyFiles(config, nil).check(atHeight10))
	left, err := os.ReadDir(filepath.Dir(config.PrivValidatorStateFile()))
	require.NoError(t, err)
	require.Len(t, left, 1, "the trial leaves nothing behind")
}

// A test may not mount, and root may write anywhere. So a folder stands in the way of the trial's file.
func TestANodeThatCannotWriteBesideItsSignStateIsNotReady(t *testing.T) {
	config, _ := homeWithKey(t)
	require.NoError(t, os.MkdirAll(filepath.Join(filepath.Dir(config.PrivValidatorStateFile()), ".changeover-trial", "in the way"), 0o700))
	require.ErrorContains(t, ReadKeyFiles(config, nil).check(atHeight10), "could not save its sign state")
	require.NoError(t, readKeyFiles(config).check(atHeight10), "another process cannot tell")
}

func TestAKeyFileIsNeededOnlyAtTheStart(t *testing.T) {
	config, key := homeWithKey(t)
	files := ReadKeyFiles(config, nil)
	require.NoError(t, os.Remove(config.PrivValidatorKeyFile()))
	kept, err := files.keyOf(key.GetAddress())
	require.NoError(t, err)
	require.Equal(t, key.Key.PrivKey, kept)

	require.NoError(t, syscall.Mkfifo(config.PrivValidatorKeyFile(), 0o600))
	_, err = readKeyFiles(config).keyOf(key.GetAddress())
	require.ErrorContains(t, err, "no regular file")
}

func TestANodeThatGetsNoBlockSaysThatThisIsWhyItIsNotCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, awaited := Stock{Watch: &Watch{}, Log: &heard{}}, new(atomic.Bool)
		awaited.Store(true)
		go s.noteStandstill(t.Context(), &rpcNode{tip: Tip{Height: 23, Committed: time.Now()}}, awaited)
		time.Sleep(stallTime / 2)
		require.Empty(t, s.Watch.Verdict().Why)
		time.Sleep(stallTime)
		require.Contains(t, s.Watch.Verdict().Why, "no block since 23")
	})
}

func TestASenderSaysThatTheNodeBesideItHasAnotherKey(t *testing.T) {
	r, log := newRunning(t), &heard{}
	atFirst := r.self
	r.self.ValidatorInfo.Address = make([]byte, 20)
	n := &rpcNode{client: r, self: &atFirst, log: log, next: make(chan struct{})}
	n.poll(t.Context())
	n.poll(t.Context())
	require.Equal(t, 1, strings.Count(log.String(), "restart this program too"))
}

func TestAWatchBlamesASettingThatKeepsHeartbeatsAtHome(t *testing.T) {
	w := Watch{Unheard: "set broadcast = true"}
	w.Note(1, Status{Awaited: true}, nil)
	require.Contains(t, w.Note(1+overdueBlocks, Status{Awaited: true}, nil).Why, "none reaches a block: set broadcast = true")
}
