package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/subprocess"
)

// byVariables returns a running validator, and a node that will know of it only by the variables of join's flags.
func byVariables(t *testing.T) (validator, joiner *process, join func(), launch func(args ...string)) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner = nodes[0], nodes[1]
	prefix := subprocess.VariableSpelling.Replace(strings.ToUpper(filepath.Base(os.Args[0])))
	variables := []string{prefix + "_CHAIN_RPC=" + validator.rpc, prefix + "_PEERS=" + joiner.config.P2P.PersistentPeers}
	validator.config.P2P.PersistentPeers, joiner.config.P2P.PersistentPeers, joiner.config.StateSync.RPCServers = "", "", nil
	start(validator)
	validator.awaitReady(snapshotEvery + 3)
	joiner.writeConfig()
	launch = func(args ...string) {
		common := []string{"--home", joiner.config.RootDir, "--log_no_color", "--grpc.address", joiner.grpc, "--minimum-gas-prices=0ulark"}
		joiner.launch(exec.Command("env", slices.Concat(variables, os.Args[:1], args, common)...))
	}
	return validator, joiner, func() {
		block := must(validator.Header(t.Context(), nil)).Header
		launch("join", fmt.Sprint("--trust-height=", block.Height), "--trust-hash", block.Hash().String())
		joiner.awaitReady(block.Height)
	}, launch
}

func TestAHomeThatJoinedByVariablesIsResetWithoutThemAndStartedWithThem(t *testing.T) {
	validator, joiner, join, launch := byVariables(t)
	join()
	joiner.stop()
	said, err := joiner.command("comet", "unsafe-reset-all")
	require.NoError(t, err, said)
	launch("start")
	joiner.awaitReady(validator.status().Height)
	require.Greater(t, must(joiner.Status(t.Context())).SyncInfo.EarliestBlockHeight, int64(1), "it has fetched a state")
}

func TestAJoinerThatRestartsItselfKeepsThePeersAndServersOfItsVariables(t *testing.T) {
	validator, joiner, join, _ := byVariables(t)
	join()
	joiner.stop()
	joiner.prepareToRestart() // not before, since a fetched state replaces the databases
	join()
	joiner.restartItself(validator)
}
