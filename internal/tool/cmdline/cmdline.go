// Package cmdline is what the operator's tool and the laboratory share of their command lines: the
// exit codes, and how a mistake is reported.
package cmdline

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/version"
)

// Exit codes, besides 0.
const (
	ExitFailed   = 1
	ExitBadInput = 2
)

type badInput struct{ error }

func (e badInput) Unwrap() error { return e.error }

// BadInput marks an error as found before anything started.
func BadInput(err error) error { return badInput{err} }

// OrBadInput passes a function's results on, with its error, if any, marked as BadInput.
func OrBadInput[T any](value T, err error) (T, error) {
	if err != nil {
		err = BadInput(err)
	}
	return value, err
}

// Main runs the process's command line, under a context that a signal to stop cancels, and exits.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	code := Run(ctx, root, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(code)
}

// sourceLine is what each of the SDK's errors adds to its text when another wraps it, here or in a chain's answer.
var sourceLine = regexp.MustCompile(` \[[^\[\]]+\.go:\d+\]`)

// Run runs one command line, and returns the exit code.
func Run(ctx context.Context, root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	root.SilenceUsage, root.SilenceErrors = true, true
	root.Version = version.Number
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	completion, _, err := root.Find([]string{"completion"})
	Must(err)
	Group(completion)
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
	fmt.Fprintln(stderr, root.Name()+":", strings.TrimSpace(sourceLine.ReplaceAllString(err.Error(), "")))
	if _, bad := errors.AsType[badInput](err); bad || !understood {
		fmt.Fprintf(stderr, "See `%s --help`.\n", cmd.CommandPath())
		return ExitBadInput
	}
	return ExitFailed
}

// Group makes a command that only holds others refuse a mistyped one. Left alone, Cobra would
// print its help and succeed.
func Group(cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ArbitraryArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return cmd.Help()
		}
		var names []string
		for _, sub := range cmd.Commands() {
			names = append(names, sub.Name())
		}
		return BadInput(fmt.Errorf("unknown command %q: give one of %s", args[0], strings.Join(names, ", ")))
	}
	return cmd
}

// Exactly requires one argument, and says what it should be.
func Exactly(what string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("there are %d arguments: give just one, %s", len(args), what)
		}
		return nil
	}
}

// Must is for setting commands up, which fails only for a flag or a command that does not exist.
func Must(err error) {
	if err != nil {
		panic(err)
	}
}
