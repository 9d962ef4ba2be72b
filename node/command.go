// Package node starts a node of a chain that can change hands.
package node

import (
	"github.com/spf13/cobra"

	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
)

// ConfigTemplate is the node's section of app.toml.
const ConfigTemplate = ``

// AddCommands adds the SDK's server commands to root.
func AddCommands(root *cobra.Command, defaultHome string, newApp servertypes.AppCreator, export servertypes.AppExporter, _ Options) {
	server.AddCommandsWithStartCmdOptions(root, defaultHome, newApp, export, server.StartCmdOptions{})
}
