package datadir

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// mayMount is false in the process that has run the test again, with mounts of its own.
func mayMount(t *testing.T) bool {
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
		return false
	}
	return true
}

// Containers mount a volume so, and it has the device of the folder around it.
func TestNothingIsCondemnedIfADatabaseIsABindMount(t *testing.T) {
	if !mayMount(t) {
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

func TestADatabaseWhoseDiskIsNotMountedIsRefused(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, linked := range []bool{false, true} {
		for _, entry := range essential {
			data, disk := ranOn(t, Application), t.TempDir()
			vacate(t, data.Path(entry))
			if linked {
				require.NoError(t, errors.Join(os.Remove(data.Path(entry)), os.Symlink(t.TempDir(), data.Path(entry))))
			}
			point := data.Path(entry)
			require.NoError(t, syscall.Mount(disk, point, "", syscall.MS_BIND, ""))
			require.NoError(t, errors.Join(data.CheckLayout(), data.NoteDisks()), "a disk may be new, or have been reset")
			written(t, data, entry)

			require.NoError(t, syscall.Unmount(point, 0))
			require.NoError(t, os.WriteFile(data.Path(entry, "NOT-MOUNTED"), nil, 0o600))
			require.ErrorContains(t, data.CheckLayout(), "mount its disk", entry)

			require.NoError(t, os.CopyFS(point, os.DirFS(disk)))
			require.NoError(t, data.CheckLayout(), "the database has left that disk")
		}
	}
}

func TestALinkIntoADiskThatIsNotMountedIsRefusedThoughItsFolderExists(t *testing.T) {
	if !mayMount(t) {
		return
	}
	data, point := ranOn(t, Application), t.TempDir()
	folder := filepath.Join(point, "blocks")
	require.NoError(t, errors.Join(os.Mkdir(folder, 0o700), syscall.Mount(t.TempDir(), point, "", syscall.MS_BIND, "")))
	require.NoError(t, errors.Join(os.RemoveAll(data.Path(Blocks)), os.Symlink(folder, data.Path(Blocks))))
	written(t, data, Blocks)
	require.NoError(t, data.NoteDisks())
	vacate(t, folder)
	require.ErrorContains(t, data.CheckLayout(), "mount its disk", "another may have been mounted on that folder")
	require.NoError(t, errors.Join(data.NoteDisks(), data.CheckLayout()), "a start is making it anew")
	require.NoError(t, syscall.Unmount(point, 0))
	require.ErrorContains(t, data.CheckLayout(), "mount its disk")
}
