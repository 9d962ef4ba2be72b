package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/lostset"
	"example.org/changeover/operator/roster"
)

type recoverFlags struct {
	lostset.Choices
	where               networkFlags
	daemon, list, start string
}

func recoverCommand() *cobra.Command {
	var f recoverFlags
	cmd := &cobra.Command{
		Use:   "recover EXPORT.json --daemon PROGRAM --chain-id ID --genesis-time TIME (--keep NAMES | --list ROSTER)",
		Short: "Turn an export into a genesis file for other validators, when a set is lost for good",
		Long: `Turn the export of a stalled chain into a genesis file for its surviving validators, or for a new list. This is a hard fork:
use it only if a third of the voting power will never come back. The same export and flags give the same file, while no relayer runs.

It refuses the old chain id, a chain that runs or could, and an export that lacks a block which any named node or
counterparty has. It then starts the daemon on the file in a scratch folder, with no key, and executes three blocks.
Name every node of the old chain that is still up, and a node of every counterparty: it refuses a link that it cannot check.
A last block that only the lost validators saw is beyond any check.

` + networkHelp,
		Example: `  changeover recover export.json --daemon larkspurd --chain-id larkspur-2 --genesis-time 2030-01-01T15:00:00Z --keep Alder,Birch --config courier.toml > genesis.json`,
		Args:    cmdline.Exactly("the daemon's EXPORT.json"),
		RunE: func(cmd *cobra.Command, args []string) error {
			restart, err := f.restart(cmd.Context(), args[0])
			if err != nil {
				return cmdline.BadInput(err)
			}
			if _, err := cmd.OutOrStdout().Write(restart.File); err != nil {
				return err
			}
			restart.Print(cmd.ErrOrStderr())
			return nil
		},
	}
	f.where.addTo(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.daemon, "daemon", "", "the chain's `PROGRAM`, which wrote the export")
	flags.StringVar(&f.ChainID, "chain-id", "", "the new `ID`, such as larkspur-2 after larkspur-1")
	flags.StringVar(&f.start, "genesis-time", "", "the `TIME` from which nodes make blocks, such as 2030-01-01T15:00:00Z")
	flags.StringArrayVar(&f.Keep, "keep", nil, "the survivors' `NAMES` or consensus addresses; they keep their powers and payees")
	flags.StringVar(&f.list, "list", "", "instead, the `ROSTER` of a new list, whose listings are for the new id")
	flags.Var((*fraction)(&f.Pay), "pay", "the signers' share of the fees and inflation (default: as in the plan in power)")
	flags.BoolVar(&f.OldChainMayResume, "old-chain-may-resume", false, "accept that the keys which are left out have a quorum on the old chain")
	flags.Var((*commas.List)(&f.SkipLinks), "skip-link", "dead or false `LINKS` that are not to be checked, each a chain's id or CHAIN/CLIENT")
	return cmd
}

// restart finds what is wrong with the flags and the file before it asks any chain.
func (f *recoverFlags) restart(ctx context.Context, path string) (_ *lostset.Restart, err error) {
	if (len(commas.Split(strings.Join(f.Keep, ","))) == 0) == (f.list == "") {
		return nil, errors.New("the new validators must be named in one way: give --keep NAMES, or --list ROSTER")
	}
	if f.Start, err = time.Parse(time.RFC3339, f.start); err != nil {
		return nil, fmt.Errorf("--genesis-time: %q is no time: write one such as 2030-01-01T15:00:00Z", f.start)
	}
	daemon, err := exec.LookPath(f.daemon)
	if err == nil {
		daemon, err = filepath.Abs(daemon)
	}
	if err != nil {
		return nil, fmt.Errorf("--daemon: %w: give the chain's program", err)
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w: name the file that the daemon's `export` wrote", err)
	}
	export, err := lostset.Read(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := lostset.CheckID(export.ChainID, f.ChainID); err != nil {
		return nil, err
	}
	if f.list != "" {
		published, err := roster.Read(ctx, f.list, f.ChainID)
		if err != nil {
			return nil, fmt.Errorf("the roster cannot be used:\n%w\nhave each validator publish a listing with `listing --chain-id %s`", err, f.ChainID)
		}
		f.Keep, f.List = nil, published.Validators()
	}
	network, err := f.where.dial(ctx)
	if err != nil {
		return nil, err
	}
	return lostset.Make(ctx, network, daemon, export, f.Choices)
}
