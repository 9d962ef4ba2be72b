// Package stock is Larkspur's application under the SDK's own start command: stock
// CometBFT and stock IAVL, with none of our reactors. Rehearsals run it beside our nodes.
package stock

import (
	"fmt"
	"os"

	"github.com/cosmos/cosmos-sdk/server"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
)

// Main runs the command line, and exits with 1 if it fails.
func Main(chain *larkspur.Variant) {
	root := daemon.CommandOf(chain, node.Options{})
	root.RemoveCommand(root.Commands()...)
	root.AddCommand(server.StartCmd(daemon.Creator(chain), ""))
	if err := servercmd.Execute(root, "LARKSPURD", ""); err != nil {
		fmt.Fprintln(os.Stderr, "larkspurd-stock:", err)
		os.Exit(1)
	}
}
