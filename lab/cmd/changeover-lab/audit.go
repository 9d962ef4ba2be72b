package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/daemon"
	"example.org/changeover/lab/rehearsal/programs"
	"example.org/changeover/lab/rehearsal/replay"
	"example.org/changeover/lab/rehearsal/report"
)

func auditCommand() *cobra.Command {
	var daemonPath string
	when := replayFlag("auto")
	cmd := &cobra.Command{
		Use:   "audit DIR [--daemon PATH] [--replay WHEN]",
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
			return conclude(cmd, args[0], daemonPath, when)
		},
	}
	cmd.Flags().StringVar(&daemonPath, "daemon", "", "the `PATH` of the binary that rehearse was given as --daemon, or of the larkspurd in its --binaries")
	when.addTo(cmd)
	return cmd
}

// replayFlag says when the audit runs every block again.
type replayFlag string

// A large state is not replayed by default, for the minutes and the memory that stock IAVL takes to build it.
// Ask for that after a change to execution or to the store. See journal/replaying-in-parallel.md.
var replayLimits = map[replayFlag]int64{"auto": history.MaxReplayBytes, "always": math.MaxInt64, "never": -1}

func (f *replayFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().Var(f, "replay", "`WHEN` to replay the blocks on stock IAVL: always, never, or auto for a state of up to 1 GB")
}

func (f *replayFlag) String() string { return string(*f) }
func (*replayFlag) Type() string     { return "string" }

func (f *replayFlag) Set(value string) error {
	if _, known := replayLimits[replayFlag(value)]; !known {
		return errors.New("give auto, always or never")
	}
	*f = replayFlag(value)
	return nil
}

// conclude audits the run whose output is in out, and prints the verdict.
func conclude(cmd *cobra.Command, out, daemonPath string, when replayFlag) error {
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
	run, err := history.LoadForReplay(record.Dir(out), replayLimits[when])
	if err != nil {
		return err
	}
	verdict, err := report.ConcludeRun(out, run, newApp)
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
	return replay.New(chainID, runtime.GOMAXPROCS(0))
}
