package rehearsal

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
)

// start brings up the chains, and opens the links.
func (c *conductor) start(ctx context.Context) error {
	s, l := c.Scenario, c.Layout
	c.Narrator.Say("%s: %d old and %d new validators, %s of state, %d linked chains; %d processes on %s",
		s.Name, s.Chain.Validators, s.Hub.Validators, humanize.Bytes(uint64(s.Chain.StateBytes)), s.Links.Chains, len(l.Processes),
		english.Plural(len(c.Hosts), "machine", ""))
	if s.Daemon != nil {
		for _, adapted := range s.Daemon.Adapted {
			c.Narrator.Say("adapted: %s", adapted)
		}
	}
	if err := errors.Join(c.writeGenesis(ctx), c.manifest.write()); err != nil {
		return err
	}
	err := c.steps.Do(ctx, "generating the state", c.steps.GenesisLimit(), l.Chain.Nodes[:1], func(ctx context.Context) error {
		return chainsFounded.pass(ctx, c.cluster, time.Now())
	})
	if err != nil {
		return err
	}
	if err := stateGenerated.pass(ctx, c.cluster, time.Now()); err != nil {
		return err
	}
	if err := c.chains.AwaitBlocks(ctx); err != nil {
		return err
	}
	c.Narrator.Say("every chain is making blocks; opening links")
	if err := c.chains.OpenLinks(ctx); err != nil {
		return err
	}
	if err := c.chains.WriteEndpoints(); err != nil {
		return err
	}
	c.Narrator.Say("links are open; any client can join in through %s", c.Path(chains.EndpointsFile))
	return nil
}

func genesisKey(chain layout.Chain) string { return "genesis/" + chain.ID }

// writeGenesis keeps each chain's in the record, and states it for the hosts that have its nodes.
func (c *conductor) writeGenesis(ctx context.Context) error {
	chainDefaults, chainErr := genesis.ChainDefaults(ctx, c.Scenario, c.binaries.Chain)
	hubDefaults, hubErr := genesis.Defaults(ctx, c.binaries.Hub)
	linkDefaults, linkErr := genesis.Defaults(ctx, c.binaries.Link)
	if err := errors.Join(chainErr, hubErr, linkErr); err != nil {
		return err
	}
	builder := genesis.Builder{Scenario: c.Scenario, Layout: c.Layout, Time: time.Now()}
	var errs []error
	keep := func(chain layout.Chain) func([]byte, error) {
		return func(file []byte, err error) {
			errs = append(errs, err, record.WriteGenesis(c.RecordDir(), chain.ID, file), c.cluster.Exchange.State(ctx, genesisKey(chain), file))
		}
	}
	keep(c.Layout.Chain)(builder.Chain(chainDefaults))
	keep(c.Layout.Hub)(builder.Hub(hubDefaults))
	for i, link := range c.Layout.Links {
		keep(link)(builder.Link(i, linkDefaults))
	}
	return errors.Join(errs...)
}

func (c *conductor) startCarriers() error {
	return linksOpened.pass(c.life.Context(), c.cluster, c.chains.OpenedLinks())
}
