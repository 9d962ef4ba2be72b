package node_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node"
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

// It keeps every block, so it could not skip those that its one peer had pruned.
func TestAPeerThatIsCutOffForHalfAMinuteStillFindsItsNextBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	validator.keepBlocks = 1
	validator.config.Consensus.TimeoutCommit *= 4
	start(nodes...)
	archive.awaitReady(5)
	archive.signal(syscall.SIGSTOP)
	left := validator.status().Height
	time.Sleep(30 * time.Second)
	validator.awaitReady(left + 6*snapshotEvery)
	oldest := func() int64 {
		status, err := validator.Status(t.Context())
		require.NoError(t, err)
		return status.SyncInfo.EarliestBlockHeight
	}
	require.LessOrEqual(t, oldest(), left+1, "its next block was pruned")
	archive.signal(syscall.SIGCONT)
	archive.awaitReady(validator.status().Height)
	validator.await("prune again", func() bool { return oldest() > left+1 })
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
	params, err := archive.ConsensusParams(t.Context(), &savedAt)
	require.NoError(t, err)
	require.Equal(t, must(validator.ConsensusParams(t.Context(), &savedAt)), params)
}

// The state's old versions are history of their own, whatever has become of the blocks.
func TestAnArchiveOfOldVersionsIsKeptWhenTheBlockStoreIsLost(t *testing.T) {
	for name, lose := range map[string]func(*process){
		"damaged": func(p *process) { p.flip("blockstore.db/*.log") },
		"missing": func(p *process) { require.NoError(p.t, os.RemoveAll(p.path("data", "blockstore.db"))) },
	} {
		for store, folder := range map[string]string{"chunked": "chunked.db", "iavl": "application.db"} {
			t.Run(name+"/"+store, func(t *testing.T) {
				nodes := newNetwork(t, 1, 1)
				validator, archive := nodes[0], nodes[1]
				settings := "pruning = 'nothing'\n[changeover]\nstore = '" + store + "'\nswarm-port = 0\n"
				require.NoError(t, os.WriteFile(archive.path("config", "app.toml"), []byte(settings), 0o600))
				start(nodes...)
				archive.awaitReady(3 * snapshotEvery)
				archive.awaitAnchor()
				archive.stop()

				lose(archive)
				start(archive)
				archive.awaitLog("fetching it again")
				archive.awaitReady(validator.status().Height)
				archive.await("delete what was set aside", func() bool {
					_, err := os.Stat(archive.path("data", "set-aside"))
					return os.IsNotExist(err)
				})
				time.Sleep(2 * time.Second) // the shelf is pruned just after that

				kept, err := filepath.Glob(archive.path("data", "history", "*", folder))
				require.NoError(t, err)
				require.NotEmpty(t, kept, "pruning is \"nothing\", and the former state has been deleted")
			})
		}
	}
}

// A node that has lost a file fails a transaction that the chain has not, and stops. It may then say that it lacks that block, but not what it got wrong.
func TestAMendedNodeDoesNotServeTheResultsThatItGotWrong(t *testing.T) {
	nodes := newContractNetwork(t, 1, node.ChunkedStore)
	validator, victim := nodes[0], nodes[1]
	victim.trust(validator)
	start(victim)
	victim.awaitReady(validator.status().Height)

	require.NoError(t, os.Remove(victim.contractFile(2)))
	savedAt := validator.upload(3) // with code 0
	victim.awaitLog("it will fetch another")
	victim.awaitReady(validator.upload(4) + 2)

	if results, err := victim.BlockResults(t.Context(), &savedAt); err == nil {
		require.Zero(t, results.TxsResults[0].Code, results.TxsResults[0].Log)
	}
}

func TestAMendedNodeServesItsLastResultsIfTheyWereRight(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	start(nodes...)
	archive.awaitReady(2 * snapshotEvery)
	archive.awaitAnchor()
	validator.stop()
	last := archive.stopAndTellHeight()

	start(validator)
	validator.awaitReady(last + snapshotEvery)
	archive.flip("chunked.db/chunks")
	start(archive)
	archive.awaitLog("fetching it again")
	archive.awaitReady(validator.status().Height)
	archive.requireServes(last)
}
