package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// withoutDisk runs commands while an empty folder has the place of the one named. No start may pass after any, and the node must go on afterwards.
func (p *process) withoutDisk(point string, commands ...[]string) {
	p.t.Helper()
	require.NoError(p.t, errors.Join(os.Rename(point, p.path("unmounted")), os.Mkdir(point, 0o700)))
	for _, command := range commands {
		said, _ := p.command(command...)
		require.Empty(p.t, must(os.ReadDir(point)), "after %s, which said: %s", command, said)
	}
	require.NoError(p.t, os.Remove(p.path("log")))
	start(p)
	require.Eventually(p.t, func() bool { return p.logLines("mount its disk", "damaged", "Starting") != "" }, patience, patience/1000)
	require.Empty(p.t, p.logLines("damaged", "Starting"))
	p.kill()
	require.NoError(p.t, errors.Join(os.Remove(point), os.Rename(p.path("unmounted"), point)))
	start(p)
	p.awaitReady(6)
	p.requireServes(2)
}

func TestNoCommandMakesAnUnmountedDBDirPassForTheNodes(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.config.DBPath = "disk"
	start(p)
	p.awaitReady(3)
	p.stop()
	p.withoutDisk(p.path("disk"), []string{"rollback", "--hard"}, []string{"comet", "bootstrap-state"}, []string{"comet", "reset-state"})
}

func TestANodeKeepsItsStateWhileTheDiskOfItsBlocksIsNotMounted(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	start(p)
	p.awaitReady(3)
	p.stop()
	blocks := p.path("data", "blockstore.db")
	require.NoError(t, errors.Join(os.Rename(blocks, p.path("disk")), os.Symlink(p.path("disk"), blocks)))
	p.withoutDisk(p.path("disk"), []string{"rollback", "--hard"}, []string{"export"})
}

// The blocks are moved to a disk that is mounted in their place, and that is missing at the very next start.
func TestANodeKeepsItsStateThoughNoStartHasSeenTheDiskOfItsBlocks(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, p := nodes[0], nodes[1]
	start(nodes...)
	p.awaitReady(3)
	p.stop()
	blocks := p.path("data", "blockstore.db")
	p.withoutDisk(blocks)

	p.stop() // and now it is lost for good
	require.NoError(t, errors.Join(os.RemoveAll(blocks), os.Mkdir(blocks, 0o700), os.WriteFile(filepath.Join(blocks, "was-reset"), nil, 0o600)))
	start(p)
	p.awaitReady(validator.status().Height)
}
