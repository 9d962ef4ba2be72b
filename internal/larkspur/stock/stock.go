// Package stock is Larkspur's application under the SDK's own start command: stock
// CometBFT and stock IAVL, with none of our reactors. Rehearsals run it beside our nodes.
package stock

import (
	"fmt"
	"io"
	"os"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
)

// Main runs the command line, and exits with 1 if it fails.
func Main() {
	root := daemon.Command(node.Options{})
	root.RemoveCommand(root.Commands()...)
	root.AddCommand(server.StartCmd(newApp, ""))
	if err := servercmd.Execute(root, "LARKSPURD", ""); err != nil {
		fmt.Fprintln(os.Stderr, "larkspurd-stock:", err)
		os.Exit(1)
	}
}

func newApp(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
	app, err := larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...)
	if err != nil {
		panic(err) // the SDK's AppCreator cannot return it
	}
	return app
}
