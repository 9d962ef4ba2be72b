package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func (p *process) stopAndReset(how string) {
	p.awaitAnchor()
	p.stop()
	said, err := p.command("comet", how)
	require.NoError(p.t, err, said)
	require.NoError(p.t, os.Remove(p.path("log")))
}

func TestANodeWithADBDirStartsAfterAReset(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, p := nodes[0], nodes[1]
	p.config.DBPath = "disk"
	start(nodes...)
	p.awaitReady(snapshotEvery)
	for _, how := range []string{"reset-state", "unsafe-reset-all"} {
		p.stopAndReset(how)
		start(p)
		p.awaitReady(validator.status().Height)
	}
}

func TestAResetArchiveReplaysTheChainAfterARestart(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, archive := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(archive.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(nodes...)
	archive.awaitReady(2 * snapshotEvery)
	archive.stopAndReset("unsafe-reset-all")
	validator.stop()
	start(archive)
	archive.await("mark its data", func() bool {
		_, err := os.Stat(archive.path("data", "condemned"))
		return err == nil
	})
	archive.kill()
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	start(archive)
	archive.awaitReady(validator.status().Height)
	require.EqualValues(t, 1, must(archive.Status(t.Context())).SyncInfo.EarliestBlockHeight)
}

func TestAResetArchiveWaitsForThePeerThatHasEveryBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, archive, late := nodes[0], nodes[1], nodes[2]
	require.NoError(t, os.WriteFile(archive.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(nodes...)
	archive.awaitReady(2 * snapshotEvery)
	archive.stopAndReset("unsafe-reset-all")
	late.awaitReady(2 * snapshotEvery)
	late.stop()
	validator.stop()
	validator.keepBlocks = 2 * snapshotEvery
	start(validator)
	validator.awaitPruned(2)
	const skips = "The peers have pruned the next block"
	requireWaits := func() {
		start(archive)
		archive.await("decide", func() bool { return archive.logLines(skips, "will wait for one that does") != "" })
		require.Empty(t, archive.logLines(skips), "the archive gave up its history")
	}
	requireWaits()
	archive.kill()
	require.NoError(t, os.Remove(archive.path("log")))
	requireWaits()

	start(late)
	archive.await("replay", func() bool { return archive.status().Height >= snapshotEvery })
	require.EqualValues(t, 1, must(archive.Status(t.Context())).SyncInfo.EarliestBlockHeight)
}
