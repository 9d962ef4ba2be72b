package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node"
)

// The joiner's only configured peers are two that lie together.
func TestTwoConfiguredPeersCannotAlterAnExtensionThatDoesNotCheckItself(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 3, store)
		validator, joiner := nodes[0], nodes[3]
		joiner.config.P2P.PersistentPeers = ""
		for _, liar := range nodes[1:3] {
			require.NoError(t, os.WriteFile(liar.path(lieFile), []byte("swap"), 0o600))
			joiner.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", liar.id, liar.config.P2P.ListenAddress)
			start(liar)
			liar.awaitReady(validator.status().Height + 2*snapshotEvery)
		}
		require.NoError(t, os.WriteFile(joiner.path(uncheckedFile), nil, 0o600))
		joiner.trust(validator)
		joiner.requireRefusesToStart(withContracts, "ChecksPayloads", "copy the databases")
		require.NoFileExists(t, joiner.contractFile(2), "it has taken a false contract")

		joiner.config.StateSync.Enable = false // so it may replay the chain, as the error advises
		start(joiner)
		joiner.awaitReady(validator.status().Height)
		code, err := os.ReadFile(joiner.contractFile(2))
		require.NoError(t, err)
		require.EqualValues(t, payment(t, 2), code)
	})
}

func TestANodeThatChecksNoExtensionFetchesNoState(t *testing.T) {
	nodes := newContractNetwork(t, 1, node.StockStore)
	validator, joiner := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(joiner.path("config", "app.toml"), []byte("[changeover]\ncheck-extensions = false\n"), 0o600))
	joiner.trust(validator)
	joiner.requireRefusesToStart("check-extensions is off")
}

func TestANodeKeepsItsDataIfAnExtensionThatItCannotFetchLacksAFile(t *testing.T) {
	nodes := newContractNetwork(t, 1, node.StockStore)
	validator, p := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(p.path(uncheckedFile), nil, 0o600))
	start(p)
	p.awaitReady(validator.status().Height)
	p.stop()
	require.NoError(t, os.Remove(p.path("log")))
	require.NoError(t, os.Rename(p.contractFile(2), p.path("lost")))
	p.requireRefusesToStart("copy its files from another node")

	require.NoError(t, os.Rename(p.path("lost"), p.contractFile(2)))
	require.NoDirExists(t, p.path("data", "set-aside"))
	start(p)
	p.requireContractsWork(validator, 3)
	require.Empty(t, p.logLines("Looking for state"))
}

func (p *process) requireRefusesToStart(words ...string) {
	p.t.Helper()
	start(p)
	require.Eventually(p.t, func() bool { return len(p.exited) > 0 || p.status().Stage == nodestatus.Ready }, patience, patience/1000)
	require.NotEmpty(p.t, p.exited, "it has started")
	p.kill()
	for _, word := range words {
		require.NotEmpty(p.t, p.logLines(word), word)
	}
}

// The damage changes neither the file's size nor its time.
func TestANodeThatRunsDiscardsCompiledCodeThatIsDamaged(t *testing.T) {
	damageCompiledCode(t, newNetwork(t, 1, 0))
}

func TestANodeInAStallDiscardsCompiledCodeThatIsDamaged(t *testing.T) {
	damageCompiledCode(t, newNetwork(t, 2, 0))
}

// damageCompiledCode does so to the first node, once it has killed any others.
func damageCompiledCode(t *testing.T, nodes []*process) {
	validator := nodes[0]
	require.NoError(t, os.MkdirAll(validator.path("wasm/wasm/state/wasm"), 0o700))
	start(nodes...)
	validator.awaitReady(2)
	cache := validator.path("wasm/wasm/cache/modules/v1/x86_64")
	sound, damaged := filepath.Join(cache, "01.module"), filepath.Join(cache, "02.module")
	require.NoError(t, os.MkdirAll(cache, 0o700))
	for _, module := range []string{sound, damaged} {
		require.NoError(t, os.WriteFile(module+".new", []byte("machine code"), 0o600))
		require.NoError(t, os.Rename(module+".new", module))
	}
	validator.awaitReady(validator.status().Height + 3)

	for _, other := range nodes[1:] {
		other.kill()
		time.Sleep(time.Second) // for a block that has its votes
	}
	before, err := os.Stat(damaged)
	require.NoError(t, err)
	file, err := os.OpenFile(damaged, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteString("M")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_ = os.Chtimes(damaged, before.ModTime(), before.ModTime()) // unless it has gone already
	validator.await("discard the module", func() bool {
		_, err := os.Stat(damaged)
		return os.IsNotExist(err)
	})
	require.FileExists(t, sound)
	require.Empty(t, validator.logLines("Restarting"))
}
