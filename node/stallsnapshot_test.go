package node_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
)

func TestANodeOnIAVLJoinsAStalledChainBehindASentryThatCameByTheSwarm(t *testing.T) {
	joinBehindASentry(t, func(int64) int { return 1_000_000 })
}

// The sentry's own snapshot is of the last block, which nothing proves.
func TestANodeOnIAVLJoinsAChainThatHasStalledAtItsSentrysSnapshot(t *testing.T) {
	joinBehindASentry(t, func(stalledAt int64) int { return int(stalledAt) })
}

// After a backup is restored, such a snapshot may be the only record of a later state.
func TestANodeInAStallKeepsASnapshotFromAboveItsHeight(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	validator, other, sentry := nodes[0], nodes[1], nodes[2]
	start(validator, other)
	validator.awaitReady(snapshotEvery)
	other.kill()
	sentry.snapshotEvery = 0
	sentry.trust(validator)
	start(sentry)
	sentry.await("reach the tip", func() bool { return sentry.status().Height >= validator.status().Height })
	sentry.kill()

	dir, later := sentry.path("data", "snapshots"), uint64(validator.status().Height+10)
	db, err := dbm.NewGoLevelDB("metadata", dir, nil)
	require.NoError(t, err)
	store, err := snapshots.NewStore(db, dir)
	require.NoError(t, err)
	chunks := make(chan io.ReadCloser, 1)
	chunks <- io.NopCloser(strings.NewReader("a later state"))
	close(chunks)
	_, err = store.Save(later, snapshottypes.CurrentFormat, chunks)
	require.NoError(t, errors.Join(err, db.Close()))

	sentry.snapshotEvery = 1_000_000
	start(sentry)
	time.Sleep(18 * time.Second) // it looks every 5 s
	require.FileExists(t, store.PathChunk(later, snapshottypes.CurrentFormat, 0))
}

func TestANodeInAStallTriesAgainToMakeItsSnapshot(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	validator, other, sentry := nodes[0], nodes[1], nodes[2]
	start(validator, other)
	validator.awaitReady(snapshotEvery)
	other.kill()
	time.Sleep(time.Second) // for a block that has its votes
	sentry.snapshotEvery = 1_000_000
	sentry.trust(validator)
	start(sentry)
	sentry.await("reach the tip", func() bool { return sentry.status().Height >= validator.status().Height })

	chunk := sentry.path("data", datadir.ExtraSnapshot, fmt.Sprint(validator.status().Height-2), fmt.Sprint(snapshottypes.CurrentFormat), "0")
	require.NoError(t, os.MkdirAll(chunk, 0o700))
	sentry.awaitLog("cannot make a snapshot") // and it has removed what was there
	sentry.await("make it", func() bool {
		info, err := os.Stat(chunk)
		return err == nil && info.Mode().IsRegular()
	})
}

func joinBehindASentry(t *testing.T, snapshotInterval func(stalledAt int64) int) {
	nodes := newNetwork(t, 2, 2)
	validator, other, sentry, joiner := nodes[0], nodes[1], nodes[2], nodes[3]
	joiner.useStore(node.StockStore)
	validator.config.P2P.PersistentPeers, other.config.P2P.PersistentPeers = "", fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	joiner.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
	start(validator, other)
	validator.awaitReady(snapshotEvery)
	other.kill()
	time.Sleep(time.Second) // for a block that has its votes
	sentry.snapshotEvery = snapshotInterval(validator.status().Height)

	sentry.trust(validator)
	joiner.trust(validator)
	start(sentry, joiner)
	joiner.await("reach the tip", func() bool { return joiner.status().Height >= validator.status().Height })
}
