package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"changeover/rehearsal"
	"changeover/rehearsal/scenario"
)

func rehearseCommand() *cobra.Command {
	var out string
	var seed int64
	cmd := &cobra.Command{
		Use:   "rehearse (SCENARIO.toml | --random SEED) --out DIR",
		Short: "Run a changeover on real processes, under load and faults, and audit it",
		Long: `Run a changeover on real processes, under load and faults, and audit it.

Exit 0: the audit passed, and the outcome is the expected one.
Exit 1: it did not, or is not.
Exit 2: bad input, or too little disk or memory. Nothing was started.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var s scenario.Scenario
			var err error
			switch random := cmd.Flags().Changed("random"); {
			case random == (len(args) == 1):
				err = errors.New("give either a scenario file or --random SEED")
			case random:
				text := scenario.Random(seed)
				fmt.Fprintf(cmd.OutOrStdout(), "# To replay this, give the same seed, or save it as a file.\n%s\n", text)
				s, err = scenario.Parse(text)
			default:
				s, err = scenario.Read(args[0])
			}
			if err != nil {
				return badInput{err}
			}
			return rehearse(cmd, s, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "a folder for the record, the logs and the report")
	cmd.Flags().Int64Var(&seed, "random", 0, "draw a scenario from this `SEED`, with faults that the promises cover, and print it")
	_ = cmd.MarkFlagRequired("out") // fails only for a flag that doesn't exist
	return cmd
}

func rehearse(cmd *cobra.Command, s scenario.Scenario, out string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	network, err := rehearsal.Prepare(cmd.Context(), s, rehearsal.Options{Out: out, BinDir: filepath.Dir(self), Progress: cmd.OutOrStdout()})
	if err != nil {
		return badInput{err}
	}
	err = network.Run()
	if cmd.Context().Err() != nil {
		return err // interrupted: nobody is waiting for a verdict
	}
	return errors.Join(err, conclude(cmd.OutOrStdout(), out))
}
