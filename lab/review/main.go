// Command changeover-review is a client that knows nothing of this project, and imports none of it. It joins
// a running rehearsal, writes down all that it sends and receives, and later judges that record. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var errBroken = errors.New("a promise was broken")

func main() {
	root := &cobra.Command{Use: "changeover-review", Short: "Check a rehearsal's promises from outside", SilenceUsage: true}
	root.AddCommand(recordCommand(), checkCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if errors.Is(err, errBroken) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func recordCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "record ENDPOINTS.json RECORD.gz",
		Short: "Wait for a rehearsal's network, then pay and read through each of its nodes until it ends",
		Args:  cobra.ExactArgs(2),
		RunE:  func(cmd *cobra.Command, args []string) error { return record(cmd.Context(), args[0], args[1]) },
	}
}

func checkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check RECORD.gz",
		Short: "Judge a record, with nothing running",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			exchanges, err := readRecord(args[0])
			if err != nil {
				return err
			}
			verdict, err := judge(exchanges)
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), verdict)
			if len(verdict.broken) > 0 {
				return errBroken
			}
			return nil
		},
	}
	command.Flags().Bool("fast", false, "changes nothing: every kind of node is held to the same rules")
	return command
}
