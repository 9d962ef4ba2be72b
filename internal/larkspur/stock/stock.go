// Package stock is Larkspur's application under the SDK's own start command: stock
// CometBFT and stock IAVL, with none of our reactors. Rehearsals run it beside our nodes.
package stock

import (
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/standard/nodehooks"
	adopted "example.org/changeover/x/changeover/daemon"
)

// Main runs the command line, and exits with 1 if it fails.
func Main(chain *larkspur.Variant) {
	daemon.Run(daemon.CommandWith(chain, func(root *cobra.Command, home string) {
		adopted.AddCommands(root, home, daemon.Creator(chain), daemon.Exporter(chain), server.StartCmdOptions{})
	}), nodehooks.Hooks{})
}
