package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/doctor"
)

func doctorCommand() *cobra.Command {
	var (
		where      networkFlags
		home, list string
		asJSON     bool
	)
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check what would go wrong, and say how to fix it",
		Long: `Check the chain, its plan, the plan's source and every link for what would go wrong, and say how to mend each.
With --config it also checks the courier's funds. With --home it also checks a node, old or new: its
settings, disk, peers and key. It changes nothing.

` + networkHelp + `
With --home, it is the endpoints in that node's settings.

Exit 0: there is no problem, though there may be warnings.
Exit 1: there is one.
Exit 2: bad input, or the chain could not be read.`,
		Example: `  changeover doctor --config courier.toml    # a chain team, or a courier
  changeover doctor --home ~/.larkspur       # a validator, old or new`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var target doctor.Target
			var known []string
			if home != "" {
				if target.Home, err = doctor.ReadHome(home); err != nil {
					return cmdline.BadInput(fmt.Errorf("--home: %w", err))
				}
				known = target.Home.Endpoints()
			}
			if target.Network, err = where.dial(cmd.Context(), known...); err != nil {
				return err
			}
			if target.Roster, err = readRoster(cmd.Context(), target.Network, list); err != nil {
				return err
			}
			target.Courier = where.courier
			return examine(cmd.Context(), target, cmd.OutOrStdout(), asJSON)
		},
	}
	where.addTo(cmd)
	cmd.Flags().StringVar(&home, "home", "", "the `DIR` of a node to check as well")
	cmd.Flags().StringVar(&list, "list", "", "the `ROSTER` that the plan's list should match")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmdline.Must(cmd.MarkFlagDirname("home"))
	return cmd
}

func examine(ctx context.Context, target doctor.Target, out io.Writer, asJSON bool) error {
	facts, err := doctor.Collect(ctx, target)
	if err != nil {
		return cmdline.BadInput(err)
	}
	diagnosis := doctor.Examine(facts)
	if asJSON {
		err = printJSON(out, diagnosis)
	} else {
		target.Roster.Print(out)
		facts.PrintChanges(out)
		diagnosis.Print(out)
	}
	if err == nil && diagnosis.Count(doctor.Problem) > 0 {
		err = errors.New("fix the problems above, and check again")
	}
	return err
}
