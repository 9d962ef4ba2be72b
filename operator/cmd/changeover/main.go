// Changeover is the tool that goes with a change of validator set: it rehearses one, drafts and
// checks its proposal, shows how far it has come, and carries its messages.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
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

func orBadInput[T any](value T, err error) (T, error) {
	if err != nil {
		err = badInput{err}
	}
	return value, err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	code := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(code)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "changeover",
		Short: "Move a running chain to another validator set",
		Example: `  changeover rehearse lab/scenarios/demo.toml --out out/demo    # practise
  changeover doctor --config courier.toml                   # what would go wrong?
  changeover propose --help                                 # draft the proposal
  changeover courier --config courier.toml                  # keep the links
  changeover status --config courier.toml --watch           # what is it waiting for?
  source <(changeover completion bash)`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		statusCommand(),
		doctorCommand(),
		proposeCommand(),
		serveCommand(),
		courierCommand(),
		rehearseCommand(),
		auditCommand(),
		actorCommand(),
	)
	return root
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	completion, _, err := root.Find([]string{"completion"})
	must(err)
	group(completion)
	// Cobra does not check required flags until after its hooks have run.
	understood := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmd.ValidateRequiredFlags()
		understood = err == nil
		return err
	}

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "changeover:", strings.TrimSpace(err.Error()))
	if _, bad := errors.AsType[badInput](err); bad || !understood {
		fmt.Fprintf(stderr, "See `%s --help`.\n", cmd.CommandPath())
		return exitBadInput
	}
	return exitFailed
}

// group makes a command that only holds others refuse a mistyped one. Left alone, Cobra would
// print its help and succeed.
func group(cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ArbitraryArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return cmd.Help()
		}
		var names []string
		for _, sub := range cmd.Commands() {
			names = append(names, sub.Name())
		}
		return badInput{fmt.Errorf("unknown command %q: give one of %s", args[0], strings.Join(names, ", "))}
	}
	return cmd
}

// exactly requires one argument, and says what it should be.
func exactly(what string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("there are %d arguments: give just one, %s", len(args), what)
		}
		return nil
	}
}

// must is for setting commands up, which fails only for a flag or a command that does not exist.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
