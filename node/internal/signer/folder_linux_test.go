package signer

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAKeySignsWithAReadOnlyConfigWhoseFilesThenVouchForNothing(t *testing.T) {
	runtime.LockOSThread() // for good, since the thread gives up root's right to write anywhere
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	cfg := cmtcfg.DefaultConfig().SetRoot(t.TempDir())
	cmtcfg.EnsureRoot(cfg.RootDir)
	start := func() *Guard {
		opened, err := Open(cfg, simChain, log.NewNopLogger())
		require.NoError(t, err)
		g, err := New(opened)
		require.NoError(t, err)
		return g
	}
	require.NoError(t, start().signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 8}))

	config := filepath.Join(cfg.RootDir, "config")
	require.NoError(t, os.Chmod(config, 0o500))
	defer os.Chmod(config, 0o700) //nolint:errcheck // or its removal fails the test
	require.NoError(t, start().signVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 10}))
	require.Equal(t, precommit, start().policy.kept)

	require.NoError(t, os.RemoveAll(filepath.Join(cfg.RootDir, "data")))
	wiped := start().policy
	wiped.recall(view{Height: 10})
	require.Equal(t, Position{8, 0, stepPrecommit}, wiped.lastLost)
	require.True(t, wiped.lostStateLately(10))
}
