// Package daemon lets a chain change hands on the SDK's own start command. It adds the sender of heartbeats and notices
// to that, and the commands listing, rotation, leave and rehearsal. See docs/guides/stock-nodes.md.
package daemon

import (
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/commands"
)

// AddCommands takes the place of [server.AddCommandsWithStartCmdOptions].
func AddCommands(root *cobra.Command, defaultHome string, newApp servertypes.AppCreator, export servertypes.AppExporter, options server.StartCmdOptions) {
	added := &cobra.Command{}
	server.AddCommandsWithStartCmdOptions(added, defaultHome, newApp, export, options)
	for _, command := range added.Commands() {
		if command.Name() == "start" {
			command = StartCommand(newApp, defaultHome, options)
		}
		root.AddCommand(command)
	}
	root.AddCommand(Commands(newApp, options.AddFlags)...)
}

// Commands are those besides start, for a daemon that has a start command of its own. Its validators run `changeover heartbeats` beside it.
// addFlags, which may be nil, adds the flags of start that the application reads.
func Commands(newApp servertypes.AppCreator, addFlags func(*cobra.Command)) []*cobra.Command {
	return []*cobra.Command{commands.Listing(nil), commands.Rotation(nil), commands.Leave(), commands.Rehearsal(newApp, addFlags, nil)}
}
