package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/node/internal/configfile"
)

// awaitMended waits until the node has deleted all that a repair ever does.
func (p *process) awaitMended(remedy string, peer *process) {
	p.t.Helper()
	p.awaitLog(remedy)
	p.awaitReady(peer.status().Height + 3)
	p.await("delete what was set aside", func() bool {
		_, err := os.Stat(p.path("data", "set-aside"))
		return os.IsNotExist(err)
	})
}

func TestARepairDeletesNoIndex(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, explorer, tx := nodes[0], nodes[1], payment(t, 1)
	standard(nodes...)
	start(nodes...)
	explorer.submit(tx)
	savedAt := explorer.awaitSaved(tx)
	explorer.awaitReady(savedAt + 2)
	explorer.awaitAnchor()
	left := explorer.stopAndTellHeight()
	skipped := payment(t, 2)
	validator.submit(skipped)
	validator.awaitReady(max(left, validator.awaitSaved(skipped)) + 3*snapshotEvery)

	explorer.flip("chunked.db/chunks")
	start(explorer)
	explorer.awaitMended("fetching it again", validator)
	for range 2 {
		found, err := explorer.Tx(t.Context(), tx.Hash(), false)
		require.NoError(t, err)
		require.Equal(t, savedAt, found.Height)
		_, err = explorer.countTxs("tx.height>=1")
		require.ErrorContains(t, err, "cannot search", "the index has a gap")
		explorer.stop()
		start(explorer)
		explorer.awaitReady(validator.status().Height)
	}

	explorer.stop()
	explorer.flip("index.db/MANIFEST-*")
	start(explorer)
	explorer.awaitMended("going on without it", validator)
	kept, _ := filepath.Glob(explorer.path("data", "kept", "*", "set-aside", "index.db", "*.ldb"))
	require.NotEmpty(t, kept, "nothing can make a damaged index again, without its blocks")
}

func TestOneBadBlockCostsAnArchiveNoOthers(t *testing.T) {
	const blocks = 6 * snapshotEvery
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	start(nodes...)
	archive.awaitReady(blocks + 1)
	archive.awaitAnchor()
	archive.stop()
	start(archive) // which moves them from the journal to a table
	archive.awaitReady(blocks + 1)
	archive.stop()

	tables, _ := filepath.Glob(archive.path("data", "blockstore.db", "*.ldb"))
	archive.flip(filepath.Join("blockstore.db", filepath.Base(tables[0])))
	start(archive)
	archive.awaitMended("fetching it again", validator)
	served := 0
	for height := int64(1); height <= blocks; height++ {
		if got, err := archive.Block(t.Context(), &height); err == nil {
			want, err := validator.Block(t.Context(), &height)
			require.NoError(t, err)
			require.Equal(t, want, got)
			served++
		}
	}
	require.Greater(t, served, blocks/2)
}

func TestNoCommandInventsSettingsForAHomeThatHasData(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	start(p)
	p.awaitReady(2)
	p.stop()
	for _, name := range []string{"app.toml", "config.toml"} {
		path := p.path("config", name)
		settings, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, lose := range []func(string) error{func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
			require.NoError(t, lose(path))
			for _, command := range [][]string{{"comet", "show-node-id"}, {"start", "--check"}} {
				said, err := p.command(command...)
				require.Error(t, err, said)
				require.Contains(t, said, path+" is missing or empty")
				written, _ := os.ReadFile(path)
				require.Empty(t, written)
			}
		}
		require.NoError(t, os.WriteFile(path, settings, 0o600))
	}
}

func TestInitChangesNothingInAHomeThatHasData(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	start(p)
	p.awaitReady(2)
	p.stop()
	signed := must(os.ReadFile(p.config.PrivValidatorStateFile()))
	for _, path := range []string{p.config.PrivValidatorKeyFile(), p.path("config", "app.toml"), p.path("config", "config.toml")} {
		refuse := func() {
			for _, flag := range []string{"--overwrite=false", "--overwrite"} {
				said, err := p.command("init", "again", flag)
				require.Error(t, err, said)
				require.Contains(t, said, "has a node's data, so init has changed nothing")
				require.Equal(t, signed, must(os.ReadFile(p.config.PrivValidatorStateFile())))
			}
		}
		whole := must(os.ReadFile(path))
		require.NoError(t, os.Truncate(path, 0))
		refuse()
		require.Empty(t, must(os.ReadFile(path)))
		require.NoError(t, os.Remove(path))
		refuse()
		require.NoFileExists(t, path)
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
}

func TestAStartKeepsTheHistoryThatJoinWasToldToKeep(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2)
	archive.trust(validator)
	trusted := archive.config.StateSync
	archive.keepBlocks, archive.joinFlags = 5000, []string{"--pruning=nothing", fmt.Sprint("--trust-height=", trusted.TrustHeight), "--trust-hash", trusted.TrustHash}
	start(archive)
	archive.awaitLog("Looking for state")
	saved := must(configfile.Read(archive.path("config", "app.toml")))
	require.Equal(t, "nothing", saved["pruning"])
	require.EqualValues(t, 5000, saved["min-retain-blocks"])
}

// Its anchor is far above its state, as that of a node which replays the chain is.
func TestARestoredArchiveThatExecutesABlockWronglyKeepsItsData(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(archive.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(nodes...)
	archive.awaitReady(2)
	archive.stop()
	require.NoError(t, os.CopyFS(archive.path("backup"), os.DirFS(archive.path("data"))))
	validator.submit(payment(t, 1))
	later := validator.awaitSaved(payment(t, 1)) + snapshotEvery
	validator.awaitReady(later)
	require.NoError(t, os.RemoveAll(archive.path("config", "trust_anchor.json")))
	start(archive)
	archive.await("save a later anchor", func() bool { return anchor.OfAnyChain(archive.config).Height > later-snapshotEvery })
	archive.stop()

	require.NoError(t, errors.Join(os.RemoveAll(archive.path("data")), os.Rename(archive.path("backup"), archive.path("data"))))
	archive.kind = "bungler"
	start(archive)
	archive.requireStopsAsWrong("would leave a gap in the old states")
}
