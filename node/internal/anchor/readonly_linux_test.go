package anchor

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnAnchorIsKeptThoughConfigIsReadOnly(t *testing.T) {
	runtime.LockOSThread() // for good, since the thread gives up root's right to write anywhere
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	f := File{cmtconfig.DefaultConfig().SetRoot(t.TempDir()), "chain"}
	cmtconfig.EnsureRoot(f.Config.RootDir)
	require.NoError(t, f.Save(1, make([]byte, 32)))

	config := filepath.Dir(f.Path())
	require.NoError(t, os.Chmod(config, 0o500))
	defer os.Chmod(config, 0o700) //nolint:errcheck // or its removal fails the test
	require.EqualValues(t, 1, f.Read().Height)
	require.NoError(t, f.Save(2, make([]byte, 32)))
	require.EqualValues(t, 2, f.Read().Height)
}
