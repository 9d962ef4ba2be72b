package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/daemon"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// fitToDaemon returns the scenario as a team's own daemon can play it, if the options name one.
func fitToDaemon(ctx context.Context, s scenario.Scenario, options Options, narrator *site.Narrator) (scenario.Scenario, error) {
	switch {
	case options.Daemon == "" && options.State != "":
		return s, errors.New("--state needs --daemon: the binary that runs on that data")
	case options.State == "" && options.Upgrade != "":
		return s, errors.New("--upgrade needs --state: the data from before that upgrade")
	case options.Daemon != "" && s.Load.Varied:
		return s, errors.New("load.varied is for the example chains: with --daemon, give your users' messages in load.messages")
	case options.Daemon == "" && (len(s.Load.Messages) > 0 || s.Chain.GasPrice.Denom != "" || s.Chain.VoteExtensions):
		return s, errors.New("load.messages, chain.gas_price and chain.vote_extensions are for your own chain: give its binary as --daemon")
	case options.Daemon == "":
		return s, nil
	}
	// Only a machine other than the first may come back to a run, and it would make the same fork again.
	first := len(options.Hosts) == 0 || options.Hosts[0].Name == options.Host
	if _, err := os.Stat(record.Dir(options.Out)); err == nil && first {
		return s, fmt.Errorf("%s holds an earlier rehearsal: remove it, or name another folder", options.Out)
	}
	return daemon.Fit(ctx, s, daemon.Options{
		Path: options.Daemon, State: options.State, Upgrade: options.Upgrade, Out: options.Out,
		Lab: filepath.Join(options.BinDir, "changeover-lab"), Say: narrator.Say,
	})
}

// giveForkedState fills the home of one of a fork's first nodes. Those that join later start empty, as ever.
func (sh *share) giveForkedState(node *layout.Process, genesis []byte) error {
	d := sh.Scenario.Daemon
	if d == nil || d.Fork == nil || node.Chain != d.ChainID || node.Joins() || sh.Returning {
		return nil
	}
	return fork.Found(d.Fork.Dir, sh.Home(node), genesis)
}

func describeDaemon(m *record.Manifest, s scenario.Scenario) {
	d := s.Daemon
	if d == nil {
		return
	}
	m.Daemon = &record.Daemon{
		Path: d.Path, SHA256: d.SHA256, NoHubLink: !s.LinksTheHub(), PowerReduction: d.PowerReduction,
		Adapted: d.Adapted, KeySeed: s.Seed, Users: genesis.Population(s).Accounts,
	}
	if d.Fork != nil {
		m.Seed, m.StateLeaves, m.Daemon.ForkOf, m.Daemon.ForkHeight = d.Fork.Seed, 0, d.Fork.Of, d.Fork.Height
		m.Daemon.Inherited = d.Fork.Inherited
	}
}
