package cli

import (
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
)

// NoteResets has those of CometBFT's commands that empty db_dir say so there, or the node would take its disk for missing.
func NoteResets(group *cobra.Command) {
	for _, command := range group.Commands() {
		if name := command.Name(); name == "reset-state" || name == "unsafe-reset-all" {
			var hadDBDir bool
			command.PreRun = func(cmd *cobra.Command, _ []string) { hadDBDir = dataOf(cmd).HasDBDir() }
			command.PostRunE = func(cmd *cobra.Command, _ []string) error {
				if name == "unsafe-reset-all" { // which has just forgotten what was signed
					if err := comet.RemoveWAL(server.GetServerContextFromCmd(cmd).Config.Consensus.WalFile()); err != nil {
						return err
					}
				}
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
