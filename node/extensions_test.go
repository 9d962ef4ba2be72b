package node_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"cosmossdk.io/log"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

func init() {
	programs["stock"] = func(root *cobra.Command) { root.AddCommand(server.StartCmd(newLarkspur, "")) }
	programs["contracts"] = func(root *cobra.Command) {
		node.AddCommands(root, "", newAppWithContracts, nil, node.Options{ChunkedStore: true, Replace: fast.Parts})
	}
}

// programs are daemons that differ from larkspurd by more than their options. Each adds its own start command.
var programs = map[string]func(root *cobra.Command){}

func runProgram(addCommands func(*cobra.Command)) {
	root := daemon.Command(node.Options{})
	root.RemoveCommand(root.Commands()...)
	addCommands(root)
	if err := servercmd.Execute(root, "LARKSPURD", ""); err != nil {
		panic(err)
	}
}

func newLarkspur(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
	app, err := larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...)
	if err != nil {
		panic(err)
	}
	return app
}

var builtWithContracts atomic.Bool

// newAppWithContracts keeps a file outside the multistore and, like an application with wasmvm, can be built only once.
func newAppWithContracts(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
	if builtWithContracts.Swap(true) {
		panic("the application was built twice")
	}
	app := newLarkspur(logger, db, nil, options)
	if err := app.SnapshotManager().RegisterExtensions(contractFile(filepath.Join(options.Get(flags.FlagHome).(string), "contract"))); err != nil {
		panic(err)
	}
	return app
}

type contractFile string

func (contractFile) SnapshotName() string       { return "contracts" }
func (contractFile) SnapshotFormat() uint32     { return 1 }
func (contractFile) SupportedFormats() []uint32 { return []uint32{1} }

func (c contractFile) SnapshotExtension(_ uint64, write snapshottypes.ExtensionPayloadWriter) error {
	code, err := os.ReadFile(string(c))
	return errors.Join(err, write(code))
}

func (c contractFile) RestoreExtension(_ uint64, _ uint32, read snapshottypes.ExtensionPayloadReader) error {
	code, err := read()
	if _, end := read(); err != nil || !errors.Is(end, io.EOF) {
		return errors.Join(err, end)
	}
	return os.WriteFile(string(c), code, 0o600)
}

func TestAJoinerTakesNoStateThatLacksAnExtension(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	lacking, whole, joiner := nodes[0], nodes[1], nodes[2]
	whole.kind, joiner.kind = "contracts", "contracts"
	require.NoError(t, os.WriteFile(whole.path("contract"), []byte("code"), 0o600))
	start(lacking)
	lacking.awaitReady(snapshotEvery + 2)

	joiner.trust(lacking)
	start(joiner)
	joiner.awaitLog("which the swarm does not carry")
	joiner.awaitLog("it lacks the extension")
	require.Equal(t, nodestatus.Joining, joiner.status().Stage)

	start(whole)
	joiner.awaitReady(lacking.status().Height)
	code, err := os.ReadFile(joiner.path("contract"))
	require.NoError(t, err)
	require.Equal(t, "code", string(code))
}
