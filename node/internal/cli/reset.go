package cli

import (
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/node/internal/datadir"
)

// NoteResets has those of CometBFT's commands that empty db_dir say so there, or the node would take its disk for missing.
func NoteResets(comet *cobra.Command) {
	for _, command := range comet.Commands() {
		if name := command.Name(); name == "reset-state" || name == "unsafe-reset-all" {
			var hadDBDir bool
			command.PreRun = func(cmd *cobra.Command, _ []string) { hadDBDir = dataOf(cmd).HasDBDir() }
			command.PostRunE = func(cmd *cobra.Command, _ []string) error {
				if !hadDBDir {
					return nil
				}
				return dataOf(cmd).NoteReset()
			}
		}
	}
}

func dataOf(cmd *cobra.Command) *datadir.Data {
	return datadir.InHome(server.GetServerContextFromCmd(cmd).Config, nil)
}
