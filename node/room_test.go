package node_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/recovery"
)

// moveToSmallDisk puts the node's data on a file system of its own, which a user may mount in a namespace.
func (p *process) moveToSmallDisk() {
	dir := p.t.TempDir()
	holder := exec.CommandContext(p.t.Context(), "unshare", "--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o size=48m small "$0" && echo && exec cat`, dir)
	_, err := holder.StdinPipe() // it lives no longer than the tests
	require.NoError(p.t, err)
	mounted, err := holder.StdoutPipe()
	require.NoError(p.t, err)
	if err = holder.Start(); err == nil {
		p.t.Cleanup(func() { _ = holder.Wait() })
		_, err = bufio.NewReader(mounted).ReadByte()
	}
	if err != nil {
		p.t.Skip("this system does not let a user mount a tmpfs: ", err)
	}
	small := filepath.Join("/proc", strconv.Itoa(holder.Process.Pid), "root", dir, "data")
	require.NoError(p.t, os.CopyFS(small, os.DirFS(p.path("data"))))
	require.NoError(p.t, os.RemoveAll(p.path("data")))
	require.NoError(p.t, os.Symlink(small, p.path("data")))
}

func (p *process) requireToQuitForSpace() {
	p.t.Helper()
	select {
	case err := <-p.exited:
		p.cmd = nil
		require.EqualError(p.t, err, "exit status 1")
	case <-time.After(patience):
		p.t.Fatal("the node is still running")
	}
	p.t.Log(p.logLines("larkspurd:"))
	require.Contains(p.t, p.logLines("larkspurd:"), recovery.ErrDiskFull.Error())
	require.NoError(p.t, os.Remove(p.path("log")))
}

// It is the only validator, so whatever it lost could not be fetched again.
func TestAFullDiskEndsTheNodeAndLosesNothing(t *testing.T) {
	for _, store := range []node.StoreKind{node.ChunkedStore, node.StockStore} {
		t.Run(string(store), func(t *testing.T) {
			validator := newNetwork(t, 1, 0)[0]
			validator.useStore(store)
			validator.moveToSmallDisk()
			start(validator)
			saved := payment(t, 1)
			validator.submit(saved)
			savedAt := validator.awaitSaved(saved)
			accepted := payment(t, 2)
			validator.submit(accepted)

			ballast := validator.path("data", "ballast")
			require.ErrorIs(t, os.WriteFile(ballast, make([]byte, 48<<20), 0o600), syscall.ENOSPC)
			validator.requireToQuitForSpace()
			start(validator)
			validator.requireToQuitForSpace()

			require.NoError(t, os.Remove(ballast))
			start(validator)
			require.Equal(t, savedAt, validator.awaitSaved(saved))
			validator.awaitSaved(accepted)
			validator.awaitSignature(validator)
			require.Empty(t, validator.logLines("damaged"))
		})
	}
}
