package commands

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/x/changeover/ready"
)

const leaveHelp = `Has this home's running node give notice of leaving, and waits until the chain can do without it. Then stop the node.
It goes on signing until you do. To take the notice back, interrupt this command, or later restart the node.

SIGTERM gives notice too, but a supervisor may not wait for that, and some applications exit on it at once.

Exit 0: the validator may leave. Exit 1: it may not, or the node could not be asked.`

// Leave returns the command by which a validator gives notice.
func Leave() *cobra.Command {
	return &cobra.Command{
		Use: "leave", Short: "Give notice, and wait until this validator may leave", Long: leaveHelp, Args: cobra.NoArgs,
		Example: "leave && sudo systemctl stop larkspurd",
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			ctx, release := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer release()
			node := server.GetServerContextFromCmd(cmd)
			client, err := ready.Dial(node.Config)
			if err != nil {
				return err
			}
			why, err := ready.Leave(ctx, node.Config, client, node.Logger)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), "This validator may leave.", why)
			}
			return err
		},
	}
}
