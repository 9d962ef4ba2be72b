package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
)

// requireServes demands a block and its results.
func (p *process) requireServes(height int64) {
	p.t.Helper()
	block, err := p.Block(p.t.Context(), &height)
	require.NoError(p.t, err)
	require.Equal(p.t, height, block.Block.Height)
	_, err = p.BlockResults(p.t.Context(), &height)
	require.NoError(p.t, err)
}

func (p *process) awaitAnchor() {
	p.t.Helper()
	p.await("save an anchor", func() bool {
		_, err := os.Stat(p.path("config", "trust_anchor.json"))
		return err == nil
	})
}

func TestAnArchiveNodeWaitsForAPeerThatHasItsNextBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, archive, other := nodes[0], nodes[1], nodes[2]
	validator.keepBlocks = 1
	validator.config.P2P.PersistentPeers = "" // so it holds blocks for nobody
	validator.config.Consensus.TimeoutCommit *= 6
	start(nodes...)
	archive.awaitReady(5)
	archive.awaitAnchor()
	archive.stop()
	left := validator.status().Height
	validator.await("prune what the archive node needs", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > left+1
	})
	other.awaitReady(validator.status().Height)
	other.stop()

	start(archive)
	archive.awaitLog("will wait for one that does")
	require.Equal(t, nodestatus.CatchingUp, archive.status().Stage)
	start(other)
	archive.awaitReady(validator.status().Height)
	require.Empty(t, archive.logLines("Restarting"))
	archive.requireServes(2)
	archive.requireServes(left + 1)
}

func TestDamageCostsNoBlocks(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	start(nodes...)
	archive.awaitReady(1)
	tx := payment(t, 1)
	archive.submit(tx)
	savedAt := archive.awaitSaved(tx)
	archive.awaitReady(2 * snapshotEvery)
	archive.awaitAnchor()

	archive.stop()
	for _, disposable := range []string{"*index.db/*.log", "evidence.db/MANIFEST-*", "archive.db/*.log"} {
		archive.flip(disposable)
	}
	start(archive)
	archive.awaitReady(validator.status().Height)
	require.Empty(t, archive.logLines("fetching it again"))
	require.Equal(t, savedAt, archive.awaitSaved(tx))

	archive.stop()
	archive.flip("chunked.db/chunks")
	start(archive)
	archive.awaitLog("fetching it again")
	archive.awaitReady(validator.status().Height)
	archive.await("delete the damaged data", func() bool {
		_, err := os.Stat(archive.path("data", "set-aside"))
		return os.IsNotExist(err)
	})
	archive.requireServes(2)
	archive.requireServes(savedAt)
}
