// Changeover is the tool that goes with a change of validator set: it
// rehearses one, audits the record of one, and carries the messages of one.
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

// Exit codes, besides 0.
const (
	exitFailed   = 1
	exitBadInput = 2
)

// badInput marks an error found before anything started.
type badInput struct{ error }

func (e badInput) Unwrap() error { return e.error }

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()

	root := &cobra.Command{
		Use:           "changeover",
		Short:         "Move a running chain to another validator set",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		rehearseCommand(),
		auditCommand(),
		actorCommand(),
		courierCommand(),
	)
	// Cobra does not check required flags until after its hooks have run.
	understood := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		understood = err == nil
		return err
	}

	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "changeover:", err)
	if _, bad := errors.AsType[badInput](err); bad || !understood {
		return exitBadInput
	}
	return exitFailed
}
