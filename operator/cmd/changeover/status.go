package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/internal/wait"
	"example.org/changeover/operator/dashboard/gather"
)

func statusCommand() *cobra.Command {
	var (
		where              networkFlags
		watch, asJSON, all bool
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how far a changeover has come, and what it waits for",
		Long: `Show the phase, the ready power against what is needed, what holds the gate, who is missing,
how much of the signing set can still go, and each link's state.

Names come from staking, from a plan's list, and from any provider. A link's far end is shown if its chain is named.

` + networkHelp,
		Example: `  changeover status --node https://rpc.larkspur.example --provider https://rpc.meridian.example
  changeover status --config courier.toml --watch
  changeover status --json | jq -r '.new.validators[] | select(.state == "missing") | .name'`,
		Args: cobra.NoArgs,
	}
	where.addTo(cmd)
	followed := addFollowFlag(cmd)
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "show it afresh every two seconds, until interrupted")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON; with --watch, a line each time")
	cmd.Flags().BoolVar(&all, "all", false, "cut no list short")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		nodes, err := followed()
		if err != nil {
			return err
		}
		network, err := where.dial(cmd.Context())
		if err != nil {
			return err
		}
		network.Nodes = nodes
		gatherer, out := gather.New(network), cmd.OutOrStdout()
		picture, err := gatherer.Take(cmd.Context())
		if err != nil {
			return cmdline.BadInput(err)
		}
		show := statusPrinter(out, watch, asJSON, all)
		if err := show(picture); err != nil || !watch {
			return err
		}
		return watchStatus(cmd.Context(), gatherer, show, cmd.ErrOrStderr())
	}
	return cmd
}

func statusPrinter(out io.Writer, watch, asJSON, all bool) func(*overview.Picture) error {
	const clearScreen = "\x1b[H\x1b[2J"
	most := 10
	if all {
		most = math.MaxInt
	}
	return func(p *overview.Picture) error {
		switch {
		case asJSON && watch:
			return json.NewEncoder(out).Encode(p)
		case asJSON:
			return printJSON(out, p)
		}
		var screen bytes.Buffer // written at once, so that it does not flicker
		if watch && isTerminal(out) {
			screen.WriteString(clearScreen)
		} else if watch {
			screen.WriteString("\n")
		}
		p.Print(&screen, most)
		_, err := screen.WriteTo(out)
		return err
	}
}

// watchStatus outlasts endpoints that fail, as they may when the old validators leave.
func watchStatus(ctx context.Context, gatherer *gather.Gatherer, show func(*overview.Picture) error, complaints io.Writer) error {
	for wait.Sleep(ctx, 2*time.Second) {
		picture, err := gatherer.Take(ctx)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			fmt.Fprintln(complaints, "changeover:", err)
		default:
			if err := show(picture); err != nil {
				return err
			}
		}
	}
	return nil
}

func printJSON(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
