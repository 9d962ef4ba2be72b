package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"cosmossdk.io/store/rootmulti"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
)

// flip damages the middle of each file under the node's data that matches.
func (p *process) flip(pattern string) {
	paths, err := filepath.Glob(p.path("data", pattern))
	require.NoError(p.t, err)
	require.NotEmpty(p.t, paths, pattern)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(p.t, err)
		if len(content) > 0 {
			content[len(content)/2] ^= 0xff
		}
		require.NoError(p.t, os.WriteFile(path, content, 0o600))
	}
}

func TestADamagedValidatorSaysSoAndVotesAgain(t *testing.T) {
	t.Run("chunked", func(t *testing.T) { damageAValidator(t, node.ChunkedStore, "chunked.db/chunks") })
	t.Run("stock", func(t *testing.T) { damageAValidator(t, node.StockStore, "application.db/*.ldb") })
}

func damageAValidator(t *testing.T, store node.StoreKind, stateFiles string) {
	nodes := newNetwork(t, 4, 0)
	witness, victim := nodes[0], nodes[3]
	victim.useStore(store)
	start(nodes...)
	victim.awaitReady(2 * snapshotEvery)
	victim.await("save an anchor", func() bool {
		_, err := os.Stat(victim.path("config", "trust_anchor.json"))
		return err == nil
	})

	for _, damage := range []struct{ files, remedy string }{
		{"cs.wal/wal", "going on without it"}, // found at the start
		{stateFiles, "fetching it"},           // found by whatever reads it first
	} {
		victim.kill()
		require.NoError(t, os.Remove(victim.path("log")))
		victim.flip(damage.files)
		start(victim)
		victim.awaitLog(damage.remedy)
		victim.awaitReady(witness.status().Height)
		victim.awaitSignature(witness)
	}
	require.Positive(t, victim.status().StateBytesFetched)
	victim.await("delete the damaged data", func() bool {
		_, err := os.Stat(victim.path("data", "set-aside"))
		return os.IsNotExist(err)
	})
}

func TestANodeWithAStateButNoCommitForItJoinsAgain(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	victim.trust(validator)
	start(victim)
	victim.awaitReady(validator.status().Height)

	victim.stop()
	require.NoError(t, os.RemoveAll(victim.path("data", "blockstore.db")))
	start(victim)
	victim.awaitReady(validator.status().Height)
}

func TestANodeLeftBehindByPruningRefusesAndThenRejoins(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, sleeper := nodes[0], nodes[1]
	validator.keepBlocks = 1
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("[changeover]\nhold-blocks = '15s'\n"), 0o600)) // and not an hour
	start(validator)
	validator.awaitReady(snapshotEvery + 2)
	sleeper.trust(validator)
	start(sleeper)
	sleeper.awaitReady(validator.status().Height)

	sleeper.signal(syscall.SIGSTOP)
	missed := payment(t, 1)
	validator.submit(missed)
	savedAt := validator.awaitSaved(missed)
	validator.awaitLog("the peer has sent nothing for too long")
	validator.await("prune what the sleeper needs", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > savedAt+snapshotEvery
	})

	// Whatever it reads first from its sockets, it must not think that it is at the tip.
	sleeper.signal(syscall.SIGCONT)
	_, err := sleeper.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
	require.ErrorContains(t, err, node.ErrCatchingUp.Error())
	_, err = sleeper.BroadcastTxSync(t.Context(), payment(t, 2))
	require.ErrorContains(t, err, node.ErrCatchingUp.Error())
	status, err := sleeper.Status(t.Context())
	require.NoError(t, err)
	require.True(t, status.SyncInfo.CatchingUp)

	sleeper.awaitLog("fetching the state again")
	sleeper.awaitReady(validator.status().Height)
}

func TestACrashBeforeIndexingLosesNoTransaction(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		start(validator)
		tx := payment(t, 1)
		validator.submit(tx)
		savedAt := validator.awaitSaved(tx)
		validator.awaitReady(savedAt + 2) // or the block might be replayed
		validator.kill()

		require.NoError(t, errors.Join(os.RemoveAll(validator.path("data", "index.db")), os.RemoveAll(validator.path("data", "tx_index.db"))))
		start(validator)
		require.Equal(t, savedAt, validator.awaitSaved(tx))
	})
}

// mayfly dies as soon as it has committed a block.
type mayfly struct{ abci.Application }

func (m mayfly) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	defer os.Exit(1)
	return m.Application.Commit(ctx, req)
}

// The chain's first block makes new stores, as an upgrade does. See examples/adopter for that.
func TestACrashWhileCommittingNewStoresIsMended(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.useStore(node.StockStore)
	validator.kind = "mayfly"
	start(validator)
	require.Error(t, <-validator.exited)

	// Without the SDK's last write, this is what a kill just before it leaves.
	db, err := dbm.NewGoLevelDB("application", validator.path("data"), nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, rootmulti.GetLatestVersion(db))
	require.NoError(t, errors.Join(db.Delete([]byte("s/latest")), db.Delete([]byte("s/1")), db.Close()))

	validator.kind = "honest"
	start(validator)
	validator.awaitReady(3)
}

func TestNodesCutOffTogetherDoNotSayYesButKeepWhatTheyWereSent(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, entry, neighbour := nodes[0], nodes[1], nodes[2]
	entry.giveUpSoon()
	start(nodes...)
	entry.awaitReady(3)
	neighbour.awaitReady(3)
	validator.kill()

	tx := payment(t, 1)
	_, err := entry.BroadcastTxSync(t.Context(), tx)
	require.ErrorContains(t, err, "no block is known to have")
	neighbour.kill()
	entry.stop()
	start(validator, entry)
	validator.awaitSaved(tx)
}

func TestWhatANodeAcceptedOutlivesIt(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	entry.config.P2P.FlushThrottleTimeout = 100 * time.Millisecond // far longer than a kill takes
	validator.config.Consensus.TimeoutCommit = time.Second         // which so slow a peer can follow
	entry.giveUpSoon()
	start(nodes...)
	entry.awaitReady(3)
	entry.submit(payment(t, 1))
	validator.awaitSaved(payment(t, 1))

	validator.signal(syscall.SIGSTOP)
	for range 2 { // nor does it say that it has it already
		_, err := entry.BroadcastTxSync(t.Context(), payment(t, 2))
		require.ErrorContains(t, err, "catching up")
	}
	validator.signal(syscall.SIGCONT)

	tx := payment(t, 3)
	entry.submit(tx)
	entry.kill()
	validator.awaitSaved(tx)
}

// Half of the power holds the payment, which is no reason for a yes.
func TestABroadcastThatAStallOutlastsMayStillTakeEffect(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	validator, peer, entry := nodes[0], nodes[1], nodes[2]
	entry.giveUpSoon()
	start(nodes...)
	entry.awaitReady(3)
	peer.awaitReady(3)
	validator.kill()

	tx := payment(t, 1)
	entry.leave(tx)
	_, err := entry.BroadcastTxSync(t.Context(), tx)
	require.ErrorContains(t, err, "may still take effect")
	start(validator)
	validator.awaitSaved(tx)
}

func TestANodeWhoseDatabasesAreLinksMendsItselfOnTheirDisk(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes, elsewhere := newNetwork(t, 1, 1), t.TempDir()
		validator, victim := nodes[0], nodes[1]
		victim.useStore(store)
		entries := []string{datadir.Application, datadir.Blocks, datadir.Results, datadir.Snapshots}
		if store == node.ChunkedStore {
			entries = append(entries, datadir.Chunked)
		}
		for _, entry := range entries {
			target := filepath.Join(elsewhere, "my-"+entry)
			require.NoError(t, errors.Join(os.Mkdir(target, 0o700), os.Symlink(target, victim.path("data", entry))))
		}
		start(nodes...)
		victim.awaitReady(5)
		victim.awaitAnchor()
		left := victim.stopAndTellHeight()
		validator.awaitReady(left + 2*snapshotEvery)
		victim.flip("state.db/*.ldb")
		start(victim)
		victim.awaitLog("damaged")
		victim.awaitReady(validator.status().Height)
		block, err := victim.Block(t.Context(), &left) // from the shelf
		require.NoError(t, err)
		require.Equal(t, left, block.Block.Height)
		victim.stop()
		for _, entry := range entries {
			_, err := os.Readlink(victim.path("data", entry))
			require.NoError(t, err)
		}
		require.NoDirExists(t, victim.path("data", datadir.History))
	})
}

func TestADamagedNodeLooksForAStateOnceItsPeersAreBack(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	victim.useStore(node.StockStore)
	start(nodes...)
	victim.awaitReady(2 * snapshotEvery)
	victim.awaitAnchor()
	validator.stop()
	left := victim.stopAndTellHeight()

	victim.flip("blockstore.db/*.log")
	require.NoError(t, os.Remove(victim.path("log")))
	start(victim)
	victim.awaitLog("waits for a peer")
	start(validator)
	victim.awaitReady(left + 1)
	require.Empty(t, victim.logLines("Starting from genesis"))
}
