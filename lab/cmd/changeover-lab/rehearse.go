package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/lab/rehearsal"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

func rehearseCommand() *cobra.Command {
	var options rehearsal.Options
	var hostsFile string
	var seed int64
	when := replayFlag("auto")
	var settings []string
	cmd := &cobra.Command{
		Use:   "rehearse (SCENARIO.toml | --random SEED) --out DIR [--daemon PATH [--state HOME [--upgrade NAME]]] [--set KEY=VALUE]... [--hosts HOSTS --host NAME]",
		Short: "Run a changeover on real processes, under load and faults, and audit it",
		Long: `Run a changeover on real processes, under load and faults, and audit it.

With --daemon the chain is your own, from a fresh genesis. With --state too, it
starts from a copy of a stopped node's data, under another chain id and with
fresh keys. HOME is only read. If the chain has yet to adopt changeover, name the
upgrade that does so as --upgrade. See docs/guides/rehearsing.md.

On many machines, give each the same line but for --host. HOSTS has a line for
each: name, address, cores, GB of memory, GB of disk. The first gets the report.

Exit 0: the audit passed, and the outcome is the expected one.
Exit 1: it did not, or is not.
Exit 2: bad input, or too little disk or memory. Nothing was started.`,
		Example: `  changeover rehearse lab/scenarios/demo.toml --out out/demo
  changeover rehearse --random 7 --out out/random
  changeover rehearse lab/scenarios/demo.toml --out out/slow --set 'plan.route=["hub"]' --set chain.block_time=5s
  changeover rehearse lab/scenarios/demo.toml --out out/mine --daemon build/appd --state ~/.app`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var s scenario.Scenario
			var err error
			switch random := cmd.Flags().Changed("random"); {
			case random == (len(args) == 1):
				err = errors.New("give either a scenario file or --random SEED")
			case random:
				if s, err = scenario.Parse(scenario.Random(seed), settings...); err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "# To replay this, give the same seed, or save it as a file.\n%s\n", s.Source)
				}
			default:
				if s, err = scenario.Read(args[0], settings...); err != nil {
					err = fmt.Errorf("%w\nlab/scenarios/demo.toml is an example, and lab/scenarios/README.md lists every key", err)
				}
			}
			if err == nil {
				options.Hosts, err = readHosts(hostsFile, options.Host)
			}
			if err != nil {
				return cmdline.BadInput(err)
			}
			return rehearse(cmd, s, options, when)
		},
	}
	cmd.Flags().StringVar(&options.Out, "out", "", "a folder for the record, the logs and the report")
	cmd.Flags().StringArrayVar(&settings, "set", nil, "change one of the scenario's keys: `KEY=VALUE`, such as hub.epoch=600 or 'faults[1].for=20s'; may be repeated")
	cmd.Flags().StringVar(&options.NodeBinDir, "binaries", "", "run the nodes from the binaries in this `DIR`, such as another version's bin")
	cmd.Flags().StringVar(&options.Daemon, "daemon", "", "rehearse your own chain's binary, at this `PATH`")
	cmd.Flags().StringVar(&options.State, "state", "", "with --daemon, start from a copy of the data in a stopped node's `HOME`")
	cmd.Flags().StringVar(&options.Upgrade, "upgrade", "", "with --state, have the daemon first apply the software upgrade of this `NAME` to that data")
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `FILE` that lists the machines")
	cmd.Flags().StringVar(&options.Host, "host", "", "the `NAME` of this machine in that list")
	cmd.Flags().Var((*commas.List)(&options.Profile), "profile", "keep CPU profiles of these `PROCESSES`, such as old3,new7,load0")
	cmd.Flags().Int64Var(&seed, "random", 0, "draw a scenario from this `SEED`, with faults that the promises cover, and print it")
	when.addTo(cmd)
	cmdline.Must(cmd.MarkFlagRequired("out"))
	return cmd
}

func readHosts(path, self string) ([]layout.Host, error) {
	if (path == "") != (self == "") {
		return nil, errors.New("--hosts and --host go together: give both, or neither")
	}
	if path == "" {
		return nil, nil
	}
	var hosts []layout.Host
	text, err := textfile.Read(path)
	if err == nil {
		hosts, err = layout.ParseHosts(string(text))
	}
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w: name a file with a line for each machine, such as `alpha 10.0.0.7 4 16 100`", err)
	}
	return hosts, nil
}

func rehearse(cmd *cobra.Command, s scenario.Scenario, options rehearsal.Options, when replayFlag) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options.BinDir, options.Progress = filepath.Dir(self), cmd.OutOrStdout()
	network, err := rehearsal.Prepare(cmd.Context(), s, options)
	if err != nil {
		return cmdline.BadInput(err)
	}
	replayOn := options.Daemon
	if replayOn == "" && options.NodeBinDir != "" { // another version may have other rules
		replayOn = network.ChainBinary()
	}
	return network.Run(func() error { return conclude(cmd, options.Out, replayOn, when) })
}
