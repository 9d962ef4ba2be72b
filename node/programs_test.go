package node_test

import (
	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
)

func init() {
	programs["stock"] = func(root *cobra.Command) { root.AddCommand(server.StartCmd(newLarkspur, "")) }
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

var newLarkspur = cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
	app, err := larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...)
	if err != nil {
		panic(err)
	}
	return app
})
