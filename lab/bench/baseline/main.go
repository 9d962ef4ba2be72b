// Command bench-baseline puts the stock changeover of Interchain Security through our rehearsal,
// and sets the results beside ours. README.md says how to use it.
package main

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/changeover/lab/rehearsal/scenario"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "bench-baseline", SilenceUsage: true}
	root.AddCommand(rehearseCommand(), tableCommand())
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func rehearseCommand() *cobra.Command {
	var v variant
	var out string
	var settings []string
	cmd := &cobra.Command{
		Use:   "rehearse SCENARIO.toml --out DIR",
		Short: "Play a scenario with the stock changeover, and audit it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0], settings...)
			if err != nil {
				return err
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			return rehearseStock(cmd.Context(), s, v, filepath.Dir(self), out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "a folder for the record, the logs and the report")
	cmd.Flags().StringArrayVar(&settings, "set", nil, "change one of the scenario's keys: `KEY=VALUE`; may be repeated")
	cmd.Flags().BoolVar(&v.filter, "filter", false, "keep the filter of ICS's example applications")
	cmd.Flags().BoolVar(&v.header, "header", false, "submit the handoff header to each linked chain")
	cmd.Flags().Int64Var(&v.notice, "notice", 90, "`BLOCKS` from the proposal to the upgrade")
	_ = cmd.MarkFlagRequired("out") // fails only for a flag that doesn't exist
	return cmd
}

func tableCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "table SCENARIO.toml DIR",
		Short: "Print the table of the runs in DIR/CONTENDER/ROUND",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			return printTable(cmd.OutOrStdout(), s, args[1])
		},
	}
}
