package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/cmdline"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/daemon"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/report"
)

func auditCommand() *cobra.Command {
	var daemonPath string
	cmd := &cobra.Command{
		Use:   "audit DIR [--daemon PATH]",
		Short: "Check a rehearsal's saved record against the promises, with nothing running",
		Long: `Check a rehearsal's saved record against the promises, with nothing running.
DIR is what was given to rehearse as --out. Its reports are written afresh.

It never runs a program that the record names. The blocks of your own chain are
replayed again only if you give --daemon; otherwise the last replay's findings stand.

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
			return conclude(cmd, args[0], daemonPath)
		},
	}
	cmd.Flags().StringVar(&daemonPath, "daemon", "", "the `PATH` of the binary that rehearse was given as --daemon")
	return cmd
}

// conclude audits the run whose output is in out, and prints the verdict.
func conclude(cmd *cobra.Command, out, daemonPath string) error {
	manifest, err := record.ReadManifest(record.Dir(out))
	if err != nil {
		return err
	}
	if manifest.Contracts && daemonPath == "" {
		if daemonPath, err = besideSelf(programs.WasmDaemon); err != nil {
			return cmdline.BadInput(err)
		}
	}
	newApp := newStockApp
	switch {
	case daemonPath != "":
		replica, err := daemon.NewReplica(cmd.Context(), daemonPath, out, manifest)
		if err != nil {
			return cmdline.BadInput(err)
		}
		defer replica.Close()
		newApp = replica.Start
	case manifest.Daemon != nil:
		newApp = nil
	}
	verdict, err := report.Conclude(out, newApp)
	if err != nil {
		return err
	}
	if verdict.Print(cmd.OutOrStdout()); !verdict.OK() {
		return errors.New("the rehearsal failed; there is more in report.html in " + out)
	}
	return nil
}

// besideSelf finds one of the laboratory's other programs.
func besideSelf(name string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name))
	if err != nil {
		return "", fmt.Errorf("%s is not in %s: run `make build`", name, filepath.Dir(self))
	}
	return path, nil
}

func newStockApp(chainID string) (abci.Application, error) {
	app, err := larkspur.NewInMemory(chainID)
	if err != nil {
		return nil, err
	}
	return server.NewCometABCIWrapper(app), nil
}
