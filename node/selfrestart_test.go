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

	"example.org/changeover/node"
)

// prepareToRestart gives a node that has not started a table that only its scrub reads, and that often.
func (p *process) prepareToRestart() {
	p.configureWith(table{"scrub-interval": "100ms"}, -1)
	db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "evidence", Config: p.config})
	require.NoError(p.t, err)
	for i := range 1000 {
		require.NoError(p.t, db.Set(fmt.Append(nil, "unread ", i), []byte(rand.Text())))
	}
	require.NoError(p.t, errors.Join(db.Compact(nil, nil), db.Close()))
}

// restartItself damages that table.
func (p *process) restartItself(validator *process) {
	p.flip("evidence.db/*.ldb")
	p.awaitLog("as the node found when it last ran")
	p.awaitReady(validator.status().Height + 3)
}

func TestANodeThatRestartsItselfKeepsItsVariablesAndKeys(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, p := nodes[0], nodes[1]
	program, keys := filepath.Join(t.TempDir(), "chain-d"), []string{p.config.NodeKeyFile(), p.config.PrivValidatorKeyFile()}
	require.NoError(t, exec.Command("cp", os.Args[0], program).Run()) // a file that this process has written can be busy in another test's fork
	p.prepareToRestart()
	p.writeConfig()
	start(validator)
	p.launch(exec.Command("env", "CHAIN_D_MONIKER=from a variable", program,
		"start", "--home", p.config.RootDir, "--log_no_color", "--grpc.address", p.grpc, "--minimum-gas-prices=0ulark"))
	p.awaitReady(3)
	before, err := p.Status(t.Context())
	require.NoError(t, err)

	for _, file := range append([]string{program}, keys...) {
		require.NoError(t, os.Rename(file, file+".old"))
	}
	require.NoError(t, os.Symlink(validator.config.PrivValidatorKeyFile(), keys[1]))
	p.restartItself(validator)
	require.NoError(t, os.Remove(keys[1]))
	after, err := p.Status(t.Context())
	require.NoError(t, err)
	require.Equal(t, "from a variable", after.NodeInfo.Moniker)
	require.Equal(t, before.NodeInfo.ID(), after.NodeInfo.ID())
	require.Equal(t, before.ValidatorInfo.Address, after.ValidatorInfo.Address)

	p.stop()
	for _, key := range keys {
		said, err := p.command("start", "--check", "--minimum-gas-prices=0ulark")
		require.Error(t, err, said)
		require.Contains(t, said, key+" is missing")
		require.NoFileExists(t, key)
		require.NoError(t, os.Rename(key+".old", key))
	}
}

func TestAJoinerThatRestartsItselfLeavesItsSettingsAlone(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, p := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	p.prepareToRestart()
	require.NoError(t, os.Rename(p.path("data", "evidence.db"), p.path("evidence.db"))) // a first join sets aside what is there
	p.joinFromNothing(validator)
	p.awaitReady(1)
	p.stop()
	require.NoError(t, errors.Join(os.RemoveAll(p.path("data", "evidence.db")), os.Rename(p.path("evidence.db"), p.path("data", "evidence.db"))))
	start(p)
	p.awaitReady(validator.status().Height)

	path := p.path("config", "config.toml")
	settings, err := os.ReadFile(path)
	edited := strings.ReplaceAll(string(settings), validator.rpc, validator.rpc+"/")
	require.NotEqual(t, string(settings), edited)
	require.NoError(t, errors.Join(err, os.WriteFile(path, []byte(edited), 0o600)))
	p.restartItself(validator)
	settings, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, edited, string(settings))
}

// Its key is made only once it has a state, and its subprocesses find data before that.
func TestAHomeFromInitJoinsWithoutItsConsensusKey(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, p := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	p.useStore(node.StockStore)
	p.trust(validator)
	require.NoError(t, os.Remove(p.config.PrivValidatorKeyFile()))
	start(p)
	p.awaitReady(validator.status().Height)
}
