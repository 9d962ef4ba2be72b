package node_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testport"
	"example.org/changeover/node"
)

// The liar is at first the joiner's only configured peer, then one of two, and then one of three.
func TestOneConfiguredPeerCannotAlterAnExtensionThatDoesNotCheckItself(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		nodes := newContractNetwork(t, 3, store)
		validator, liar, honest, joiner := nodes[0], nodes[1], nodes[2], nodes[3]
		require.NoError(t, os.WriteFile(liar.path(lieFile), []byte("swap"), 0o600))
		require.NoError(t, os.WriteFile(joiner.path(uncheckedFile), nil, 0o600))
		start(liar)
		liar.awaitReady(validator.status().Height + 2*snapshotEvery)

		allThree := joiner.config.P2P.PersistentPeers
		joiner.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", liar.id, liar.config.P2P.ListenAddress)
		joiner.trust(validator)
		requireRefusal := func(words ...string) {
			require.NoError(t, os.RemoveAll(joiner.path("log")))
			start(joiner)
			joiner.await("refuse the liar's word", func() bool {
				if code, err := os.ReadFile(joiner.contractFile(2)); err == nil && len(code) > 0 {
					require.EqualValues(t, payment(t, 2), code, "it has taken a false contract")
				}
				return joiner.logLines(words...) != ""
			})
			require.Equal(t, nodestatus.Joining, joiner.status().Stage)
			joiner.kill()
		}
		requireRefusal("No two listed peers offer")

		joiner.config.P2P.PersistentPeers += fmt.Sprintf(",%s@%s", honest.id, honest.config.P2P.ListenAddress)
		start(honest)
		honest.awaitReady(validator.status().Height + 2*snapshotEvery)
		requireRefusal("No two listed peers offer", "no two listed peers agree")

		joiner.config.P2P.PersistentPeers = allThree
		start(joiner)
		joiner.requireContractsWork(validator, 3)
		code, err := os.ReadFile(joiner.contractFile(2))
		require.NoError(t, err)
		require.EqualValues(t, payment(t, 2), code)
	})
}

func TestOneNodeUnderTwoNamesInSwarmPeersCannotAlterAnExtension(t *testing.T) {
	nodes := newContractNetwork(t, 2, node.ChunkedStore)
	validator, liar, joiner := nodes[0], nodes[1], nodes[2]
	address := testport.Reserve(t)
	port := netip.MustParseAddrPort(address).Port()
	require.NoError(t, os.WriteFile(liar.path("config", "app.toml"), fmt.Appendf(nil, "[changeover]\nstore = 'chunked'\nswarm-port = %d\n", port), 0o600))
	joiner.configureWith(table{"swarm-peers": []string{address, fmt.Sprint("localhost:", port)}}, -1)
	joiner.requireNoContractFrom(validator, liar)
}

func TestTwoConfiguredPeersCannotAlterAnExtensionThatDoesNotCheckItself(t *testing.T) {
	nodes := newContractNetwork(t, 3, node.ChunkedStore)
	if knownbug.Open(t, "N8", "it has taken a false contract") {
		return
	}
	nodes[3].requireNoContractFrom(nodes[0], nodes[1], nodes[2])
}

// requireNoContractFrom has the node join with no configured peers but liars.
func (p *process) requireNoContractFrom(validator *process, liars ...*process) {
	t := p.t
	p.config.P2P.PersistentPeers = ""
	for _, liar := range liars {
		require.NoError(t, os.WriteFile(liar.path(lieFile), []byte("swap"), 0o600))
		p.config.P2P.PersistentPeers += fmt.Sprintf("%s@%s,", liar.id, liar.config.P2P.ListenAddress)
		start(liar)
		liar.awaitReady(validator.status().Height + 2*snapshotEvery)
	}
	require.NoError(t, os.WriteFile(p.path(uncheckedFile), nil, 0o600))
	p.trust(validator)
	start(p)
	p.await("refuse the liars' word", func() bool {
		if code, err := os.ReadFile(p.contractFile(2)); err == nil && len(code) > 0 {
			require.EqualValues(t, payment(t, 2), code, "it has taken a false contract")
		}
		return p.logLines("No two listed peers offer") != ""
	})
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
