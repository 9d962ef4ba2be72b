package main

import (
	"errors"
	"fmt"
	"io"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/cmdline"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/report"
)

func auditCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "audit DIR",
		Short: "Check a rehearsal's saved record against the promises, with nothing running",
		Long: `Check a rehearsal's saved record against the promises, with nothing running.
DIR is what was given to rehearse as --out. Its reports are written afresh.

Exit 0: the audit passed, and the outcome is the expected one.
Exit 1: it did not, or is not, or the record is damaged.
Exit 2: DIR holds no record.`,
		Example:           `  changeover audit out/demo`,
		Args:              cmdline.Exactly("the rehearsal's DIR"),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := record.ReadManifest(record.Dir(args[0])); err != nil {
				return cmdline.BadInput(fmt.Errorf("%s holds no record of a rehearsal (%w): name the folder that rehearse was given as --out", args[0], err))
			}
			return conclude(cmd.OutOrStdout(), args[0])
		},
	}
}

// conclude audits the run whose output is in out, and prints the verdict.
func conclude(w io.Writer, out string) error {
	verdict, err := report.Conclude(out, newStockApp)
	if err != nil {
		return err
	}
	if verdict.Print(w); !verdict.OK() {
		return errors.New("the rehearsal failed; there is more in report.html in " + out)
	}
	return nil
}

func newStockApp(chainID string) (abci.Application, error) {
	app, err := larkspur.NewInMemory(chainID)
	if err != nil {
		return nil, err
	}
	return server.NewCometABCIWrapper(app), nil
}
