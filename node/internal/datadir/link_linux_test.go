package datadir

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Containers mount a volume so, and it has the device of the folder around it.
func TestNothingIsCondemnedIfADatabaseIsABindMount(t *testing.T) {
	const inside = "DATADIR_TEST_MAY_MOUNT"
	if os.Getenv(inside) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		said, err := again.CombinedOutput()
		require.NoError(t, err, "%s", said)
		return
	}
	data := New(sample(t), nil)
	require.NoError(t, os.Mkdir(data.Path(Blocks), 0o700))
	require.NoError(t, data.CheckMovable())
	require.NoError(t, syscall.Mount(t.TempDir(), data.Path(Blocks), "", syscall.MS_BIND, ""))
	require.ErrorContains(t, data.GiveUp(7), "cannot rename")
	require.False(t, data.IsUnusable() || data.HasSetAside(Application))
	require.NoError(t, syscall.Unmount(data.Path(Blocks), 0))
}
