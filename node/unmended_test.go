package node_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/releases"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/subprocess"
)

// The chain needs the victim. Its peer offers a state, which it cannot verify while its servers are down.
func TestARepairThatGetsNoStateGoesBackToTheDataThatTheNodeRanOn(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newNetwork(t, 2, 0)
		witness, victim := nodes[0], nodes[1]
		victim.useStore(store)
		start(nodes...)
		witness.save(payment(t, 1))
		victim.awaitReady(2 * snapshotEvery)
		victim.stop()

		db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "blockstore", Config: victim.config})
		require.NoError(t, err)
		for i := range 30_000 {
			require.NoError(t, db.Set(fmt.Append(nil, "unread ", i), []byte(rand.Text())))
		}
		require.NoError(t, errors.Join(db.Compact(nil, nil), db.Close()))
		victim.flip("blockstore.db/*.ldb")
		victim.trust(witness) // so it would not replay the chain
		servers, down := victim.config.StateSync.RPCServers, "http://"+testport.Reserve(t)
		victim.config.StateSync.RPCServers = []string{down, down}
		start(victim)
		victim.awaitLog("as the node found when it last ran")
		victim.awaitReady(witness.status().Height + 5)
		victim.awaitSaved(payment(t, 1))

		victim.stop()
		require.NoError(t, os.Remove(victim.path("log")))
		victim.config.StateSync.RPCServers = servers
		start(victim)
		victim.awaitLog("as the node found when it last ran")
		victim.awaitReady(witness.status().Height + 5)
		require.Empty(t, victim.logLines("No peer gave a state"))
	})
}

func TestAnArchiveThatIsResetReplaysTheChain(t *testing.T) {
	t.Parallel()
	for _, reset := range []string{"reset-state", "unsafe-reset-all"} {
		t.Run(reset, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, archive := nodes[0], nodes[1]
			require.NoError(t, os.WriteFile(archive.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
			start(nodes...)
			archive.awaitReady(2 * snapshotEvery)
			archive.awaitAnchor()
			archive.stop()
			said, err := archive.command("comet", reset)
			require.NoError(t, err, said)
			start(archive)
			archive.awaitReady(validator.status().Height)
			require.EqualValues(t, 1, must(archive.Status(t.Context())).SyncInfo.EarliestBlockHeight)
		})
	}
}

func TestANodeKeepsItsStateWhileTheDiskOfItsDBDirIsNotMounted(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.config.DBPath = "disk"
	start(p)
	p.awaitReady(3)
	p.awaitAnchor()
	p.stop()
	require.NoError(t, os.Rename(p.path("disk"), p.path("unmounted")))
	require.NoError(t, errors.Join(os.Mkdir(p.path("disk"), 0o700), os.Remove(p.path("log"))))
	start(p)
	require.Eventually(t, func() bool { return p.logLines("mount its disk", "Starting") != "" }, patience, patience/1000)
	require.Empty(t, p.logLines("Starting"))
	p.kill()
	require.NoError(t, errors.Join(os.Remove(p.path("disk")), os.Rename(p.path("unmounted"), p.path("disk"))))
	start(p)
	p.awaitReady(6)
}

// This program migrates the module in its first block, which the chain is to do only at its halt-height.
func startTooSoon(t *testing.T, keepBlocks int) (validator, hasty *process) {
	nodes := newNetwork(t, 1, 1)
	validator, hasty = nodes[0], nodes[1]
	validator.program = releases.Third.Daemon(t)
	hasty.program, hasty.keepBlocks = validator.program, keepBlocks
	start(nodes...)
	hasty.awaitReady(snapshotEvery)
	hasty.awaitAnchor()
	hasty.stop()
	hasty.program = ""
	start(hasty)
	return validator, hasty
}

func TestANodeThatGotTheNextProgramTooSoonGoesOnWithTheFormer(t *testing.T) {
	validator, hasty := startTooSoon(t, 1)
	hasty.requireStopsAsWrong("to no avail")
	hasty.program = validator.program
	start(hasty)
	hasty.awaitReady(validator.status().Height)
}

func TestAFullNodeThatGotTheNextProgramTooSoonKeepsEveryBlock(t *testing.T) {
	validator, hasty := startTooSoon(t, 0)
	hasty.requireStopsAsWrong("run rollback, and then the former binary")
	said, err := hasty.command("rollback")
	require.NoError(t, err, said)
	hasty.program = validator.program
	start(hasty)
	hasty.awaitReady(validator.status().Height)
	require.EqualValues(t, 1, must(hasty.Status(t.Context())).SyncInfo.EarliestBlockHeight)
	require.Empty(t, hasty.logLines("Looking for state"))
}

// The chain halts just after its second snapshot.
func TestAJoinerLogsNoErrorForASnapshotThatIsTooNew(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), fmt.Appendf(nil, "halt-height = %d\n%s", 2*snapshotEvery+1, unprunedIAVL), 0o600))
	joiner.useStore(node.StockStore)
	start(validator)
	validator.awaitReady(1)
	joiner.trust(validator)
	validator.awaitLog("halt per configuration")
	validator.await("make two snapshots", func() bool { return strings.Count(validator.logLines("completed state snapshot"), "\n") == 2 })
	start(joiner)
	joiner.awaitLog("Imported a verified snapshot")
	require.Empty(t, joiner.logLines("Cannot use what the peers offer"))
}

func TestJoinSavesNoVariable(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(3)
	block := must(validator.Header(t.Context(), nil)).Header
	joiner.writeConfig()
	prefix := subprocess.VariableSpelling.Replace(strings.ToUpper(filepath.Base(os.Args[0])))
	server := "http://me:hunter2@" + strings.TrimPrefix(validator.config.RPC.ListenAddress, "tcp://")
	joiner.launch(exec.Command("env", prefix+"_TX_INDEX_PSQL_CONN=postgresql://me:hunter2@db", prefix+"_MONIKER=hunter2", prefix+"_STATESYNC_RPC_SERVERS="+server,
		os.Args[0], "join", "--home", joiner.config.RootDir, "--grpc.address", joiner.grpc, "--minimum-gas-prices=0ulark",
		fmt.Sprint("--trust-height=", block.Height), "--trust-hash", block.Hash().String()))
	joiner.awaitReady(1)
	for name, value := range must(configfile.Read(joiner.path("config", "config.toml"))) {
		require.NotContains(t, fmt.Sprint(value), "hunter2", name)
	}
}

func TestARepairInstallsNoStateFromBeyondTheHaltHeight(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	start(nodes...)
	victim.awaitAnchor()
	halt := victim.stopAndTellHeight() + 2
	require.NoError(t, os.WriteFile(victim.path("config", "app.toml"), fmt.Appendf(nil, "halt-height = %d\n[changeover]\nstore = 'chunked'\nswarm-port = 0\n", halt), 0o600))
	require.NoError(t, os.RemoveAll(victim.path("data", "state.db")))
	validator.awaitReady(halt + 2*snapshotEvery)
	start(victim)
	require.Eventually(t, func() bool { return len(victim.exited) > 0 || victim.status().Height > 0 }, patience, patience/1000)
	victim.kill()
	said, err := victim.command("export", "--output-document", victim.path("exported.json"))
	require.Error(t, err, "it exports a later state")
	require.Contains(t, said, "nothing was exported")
	require.NotEmpty(t, victim.logLines("is to halt at halt-height"))
}
