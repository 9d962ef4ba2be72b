// Package daemon fits a scenario to a team's own binary, of which nothing is known beforehand.
//
// It asks the daemon what it is made of, and adapts the scenario to that (adapt.go). What no daemon can be asked,
// such as the fee that its ante handler wants, it finds by trying a first block in a scratch folder (trial.go).
// So a daemon or a state that would not work is bad input, and is refused before any node starts.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"cosmossdk.io/math"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/scenario"
)

const (
	freshChainID = "rehearsal-1"
	// forkFolder, in the run's, keeps the forked state as it was before the first block.
	forkFolder = "fork"
)

// Options name a daemon, and what it is to start from.
type Options struct {
	Path  string
	State string // a stopped node's home, which is only read; empty for a fresh genesis
	// Upgrade, if set, names the software upgrade that the daemon applies to State in the fork's first block.
	Upgrade string
	Out     string // the run's folder
	Lab     string // the laboratory's own binary
	Say     func(format string, args ...any)
}

// fitting is the work of one call of Fit.
type fitting struct {
	Options
	bin      program
	able     rehearsable.Description
	s        scenario.Scenario
	feeHints string // text that may name denominations in which the chain takes fees
}

// Fit returns the scenario as the daemon can play it, with its Daemon set.
func Fit(ctx context.Context, s scenario.Scenario, options Options) (_ scenario.Scenario, err error) {
	if options.Out, err = filepath.Abs(options.Out); err != nil {
		return s, err
	}
	if options.State != "" {
		if err := fork.CheckApart(options.State, options.Out); err != nil {
			return s, err
		}
		if err := fork.CheckFree(filepath.Join(options.Out, forkFolder)); err != nil {
			return s, err
		}
	}
	if err := os.MkdirAll(options.Out, 0o750); err != nil {
		return s, err
	}
	f := &fitting{Options: options, s: s}
	if f.bin, err = findProgram(options.Path, options.Out); err != nil {
		return s, err
	}
	defer f.bin.close()
	if err := f.fit(ctx); err != nil {
		return s, err
	}
	return f.s, nil
}

func (f *fitting) fit(ctx context.Context) (err error) {
	d := &scenario.Daemon{Path: f.bin.path, SHA256: f.bin.sha256}
	if f.able, d.AppConfig, err = f.bin.describe(ctx); err != nil {
		return err
	}
	var isNumber bool
	if d.PowerReduction, isNumber = math.NewIntFromString(f.able.PowerReduction); !isNumber {
		return fmt.Errorf("the daemon's power reduction is %q", f.able.PowerReduction)
	}
	d.Prefixes, d.HDPath, d.ChunkedStore = f.able.Prefixes, f.able.HDPath, f.able.ChunkedStore
	d.HasExtensions, d.OwnMempool = len(f.able.Extensions) > 0, f.able.OwnMempool
	f.s.Daemon, f.feeHints = d, fmt.Sprint(d.AppConfig["minimum-gas-prices"])

	if f.State == "" {
		err = f.startAfresh(ctx)
	} else {
		err = f.startFromCopy(ctx)
	}
	if err != nil {
		return err
	}
	if err := adapt(&f.s, f.able); err != nil {
		return errors.Join(fmt.Errorf("%s cannot play this scenario", f.bin.name()), err)
	}
	if d.Messages, err = f.bin.encode(ctx, f.s.Load.Messages, d.Prefixes.Account, d.BondDenom); err != nil {
		return err
	}
	if err := f.tryOut(ctx); err != nil || d.Fork == nil {
		return err
	}
	return f.finishFork(ctx)
}

func (f *fitting) startAfresh(ctx context.Context) (err error) {
	d := f.s.Daemon
	d.ChainID, d.FirstHeight = freshChainID, 1
	if d.AppState, d.Consensus, err = f.bin.defaultGenesis(ctx, f.able); err != nil {
		return err
	}
	d.BondDenom, d.FirstUser, err = readDefaults(d.AppState)
	return err
}
