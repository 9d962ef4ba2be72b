package node_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node"
)

// newContractNetwork starts the first node, which is the only validator, and gives it two contracts.
func newContractNetwork(t *testing.T, others int, store node.StoreKind) []*process {
	nodes := newNetwork(t, 1, others)
	for _, p := range nodes {
		p.kind = withContracts
		p.useStore(store)
	}
	start(nodes[0])
	nodes[0].upload(1)
	nodes[0].awaitReady(nodes[0].upload(2) + snapshotEvery + 2)
	return nodes
}

// upload returns the height at which an account's contract is saved.
func (p *process) upload(account uint64) int64 {
	p.t.Helper()
	p.submit(payment(p.t, account))
	return p.awaitSaved(payment(p.t, account))
}

func (p *process) contractFile(account uint64) string {
	return p.path(withContracts, hex.EncodeToString(payment(p.t, account).Hash()))
}

// requireContractsWork has the node execute a transaction that reads them all, and come to the validator's app hash.
func (p *process) requireContractsWork(validator *process, account uint64) {
	p.t.Helper()
	p.awaitReady(validator.status().Height)
	p.awaitReady(p.upload(account) + 2)
	require.Empty(p.t, p.logLines("built twice", "wrong Block.Header", "Starting from genesis"))
}

func onBothStores(t *testing.T, test func(*testing.T, node.StoreKind)) {
	t.Parallel()
	for _, store := range []node.StoreKind{node.ChunkedStore, node.StockStore} {
		t.Run(string(store), func(t *testing.T) { test(t, store) })
	}
}

// A node that joins by the swarm starts from a checkpoint that is older than either contract.
func TestAJoinerIsNotReadyUntilItsExtensionsMatchTheState(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 1, store)
		validator, joiner := nodes[0], nodes[1]
		require.NoError(t, os.WriteFile(validator.path(lieFile), []byte(map[node.StoreKind]string{node.ChunkedStore: "omit", node.StockStore: "swap"}[store]), 0o600))
		validator.awaitReady(validator.status().Height + 4*snapshotEvery)

		joiner.trust(validator)
		start(joiner)
		joiner.awaitLog(joiner.contractFile(2) + ": no such file")
		require.Equal(t, nodestatus.Joining, joiner.status().Stage)

		validator.upload(3)
		require.NoError(t, os.Remove(validator.path(lieFile)))
		joiner.requireContractsWork(validator, 4)
		require.Empty(t, joiner.logLines("Restarting"))
	})
}

func TestAJoinerTakesNoExtensionFromAStranger(t *testing.T) {
	nodes := newContractNetwork(t, 1, node.ChunkedStore)
	validator, joiner := nodes[0], nodes[1]
	listed := joiner.config.P2P.PersistentPeers
	joiner.config.P2P.PersistentPeers = "" // the validator dials it
	joiner.trust(validator)
	start(joiner)
	joiner.awaitLog("never taken from an untrusted peer")
	require.NotEmpty(t, joiner.logLines("Replayed changesets"))
	require.NoFileExists(t, joiner.contractFile(1))
	require.Equal(t, nodestatus.Joining, joiner.status().Stage)

	joiner.kill()
	joiner.config.P2P.PersistentPeers = listed
	start(joiner)
	joiner.requireContractsWork(validator, 3)
	require.NotEmpty(t, joiner.logLines("Fetched the snapshot extensions"))
}

func TestAJoinerTakesNoSnapshotThatLacksAnExtension(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	lacking, joiner := nodes[0], nodes[1]
	joiner.kind = withContracts
	joiner.useStore(node.StockStore)
	start(lacking)
	lacking.awaitReady(snapshotEvery + 2)
	joiner.trust(lacking)
	start(joiner)
	joiner.awaitLog("it lacks the extension")
	require.Equal(t, nodestatus.Joining, joiner.status().Stage)
}

func TestAJoinerTakesNoStateThatLacksAnExtension(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 1, store)
		validator, joiner := nodes[0], nodes[1]
		validator.kill()
		require.NoError(t, os.WriteFile(validator.path(bareFile), nil, 0o600))
		start(validator)
		validator.awaitReady(validator.upload(3) + 4*snapshotEvery)

		joiner.trust(validator)
		start(joiner)
		joiner.awaitLog("it lacks the extension")
		require.Equal(t, nodestatus.Joining, joiner.status().Stage)

		validator.kill()
		require.NoError(t, os.Remove(validator.path(bareFile)))
		start(validator)
		validator.awaitReady(1)
		joiner.requireContractsWork(validator, 4)
	})
}

func TestANodeThatHasLostAFileFetchesItBeforeItGoesOn(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 1, store)
		validator, victim := nodes[0], nodes[1]
		victim.trust(validator)
		start(victim)
		victim.awaitReady(validator.status().Height)
		for lost := uint64(1); lost <= 2; lost++ { // the pinned one, and another
			victim.kill()
			require.NoError(t, os.Remove(victim.contractFile(lost)))
			validator.upload(10 + lost)
			start(victim)
			victim.requireContractsWork(validator, 20+lost)
		}
	})
}

func TestANodeThatHasLostAFileKeepsItsDataUntilAnotherIsSound(t *testing.T) {
	validator := newContractNetwork(t, 0, node.ChunkedStore)[0]
	validator.trust(validator)
	validator.kill()
	require.NoError(t, os.Rename(validator.contractFile(2), validator.path("copy")))
	start(validator)
	validator.awaitLog("to show that the chain has sound nodes")
	require.Equal(t, nodestatus.Joining, validator.status().Stage)

	validator.kill()
	require.NoError(t, os.Rename(validator.path("copy"), validator.contractFile(2)))
	start(validator)
	validator.upload(3)
}

// losePower kills the node, and empties each contract's file that it has not synced.
func (p *process) losePower() {
	p.t.Helper()
	p.kill()
	files, err := os.ReadDir(p.path(withContracts))
	require.NoError(p.t, err)
	for _, file := range files {
		if _, err := os.Stat(p.path(syncedFolder, file.Name())); err != nil {
			require.NoError(p.t, os.Truncate(p.path(withContracts, file.Name()), 0))
		}
	}
}

func TestCodeOutlivesALossOfPowerOnEveryNode(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 1, store)
		validator, joiner := nodes[0], nodes[1]
		joiner.trust(validator)
		start(joiner)
		joiner.awaitReady(validator.upload(3) + 1)
		for _, p := range nodes {
			p.losePower()
			for account := uint64(1); account <= 3; account++ {
				code, err := os.ReadFile(p.contractFile(account))
				require.NoError(t, err)
				require.EqualValues(t, payment(t, account), code, "contract %d", account)
			}
		}
	})
}

func TestCatchingUpByChangesetsBringsWhatWasUploadedMeanwhile(t *testing.T) {
	nodes := newContractNetwork(t, 1, node.ChunkedStore)
	validator, sleeper := nodes[0], nodes[1]
	sleeper.trust(validator)
	start(sleeper)
	sleeper.awaitReady(validator.status().Height)
	sleeper.kill()

	validator.kill()
	validator.keepBlocks = 1
	start(validator)
	missed := validator.upload(3)
	validator.await("prune what the sleeper needs", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > missed
	})
	require.NoError(t, os.Remove(sleeper.path("log")))
	start(sleeper)
	sleeper.requireContractsWork(validator, 4)
	require.NotEmpty(t, sleeper.logLines("Fetched the snapshot extensions"))
	require.Empty(t, sleeper.logLines("Fetching a checkpoint", "Fetching a snapshot"))
}

// The application does nothing about these files. They lie as wasmd's do, and as those of Gaia's light clients.
func TestANodeMendsWhatAKillLeavesOfWasmvmsFiles(t *testing.T) {
	validator, code := newNetwork(t, 1, 0)[0], []byte("a contract")
	leave := func(within string, content []byte) (paths []string) {
		for _, vm := range []string{"wasm/wasm", "data/08-light-client"} {
			path := validator.path(vm, fmt.Sprintf(within, sha256.Sum256(code)))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, content, 0o600))
			paths = append(paths, path)
		}
		return paths
	}
	leave("state/wasm/%x.wasm", code)
	start(validator)
	validator.awaitReady(2)
	validator.kill()

	stored, compiled := leave("state/wasm/%x.wasm", code[:4]), leave("cache/modules/v1/x86_64/%x.module", []byte("half"))
	start(validator)
	validator.awaitReady(3)
	for i := range stored {
		require.NoFileExists(t, compiled[i])
		content, err := os.ReadFile(stored[i])
		require.NoError(t, err)
		require.Equal(t, code, content)
	}
}
