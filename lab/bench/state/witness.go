package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/wait"
)

type witness struct {
	home
	mix
	duration, patience time.Duration
}

func witnessCommand() *cobra.Command {
	var w witness
	cmd := &cobra.Command{
		Use:   "witness",
		Short: "Load a new chain while its machines lose power, and check that nothing saved was lost",
		Long: `Run it on a machine that keeps its power, with the flags that the homes were written with. It fails
if a node comes back without a block that it had, or if any node's final blocks or state differ from what was
seen saved. It also fails if no node ever went down.`,
		RunE: func(cmd *cobra.Command, _ []string) error { return w.run(cmd.Context()) },
	}
	w.size.bind(cmd.Flags(), 2)
	w.mix.bind(cmd.Flags(), 500)
	cmd.Flags().StringSliceVar(&w.hosts, "hosts", nil, "of all nodes, the validators first")
	cmd.Flags().IntVar(&w.firstPort, "port", 9000, "the first of the nodes' ports")
	cmd.Flags().DurationVar(&w.duration, "for", 5*time.Minute, "how long the load lasts")
	cmd.Flags().DurationVar(&w.patience, "patience", patience, "how long after the load every node must be back")
	return cmd
}

func (w witness) run(ctx context.Context) error {
	if len(w.hosts) == 0 {
		return errors.New("--hosts is needed")
	}
	nodes := make([]remote, len(w.hosts))
	for i := range nodes {
		nodes[i] = dial(w.rpc(i))
	}
	if err := nodes[0].await(ctx, 2, genesisPatience); err != nil {
		return err
	}
	say("The chain is up: %d payments a second for %s", w.rate, w.duration)

	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	lives := make([]life, len(nodes))
	for i, node := range nodes {
		watchers.Go(func() { lives[i].watch(watching, node) })
	}
	c := newClient(newTraffic(w.people(), w.mix), nodes...)
	err := c.run(ctx, w.rate, w.duration, w.patience)
	if err == nil {
		say("Saved      %d payments in %d blocks; %s", c.saved(), len(c.blocks), c.describeWaits())
		err = w.checkAll(ctx, c)
	}
	stop()
	watchers.Wait()

	outages := 0
	for _, life := range lives {
		outages, err = outages+life.outages, errors.Join(err, life.losses)
	}
	if err == nil && outages == 0 {
		err = errors.New("no node went down, so this shows nothing")
	}
	if err == nil {
		say("PASSED     %d outages lost nothing", outages)
	}
	return err
}

func (w witness) checkAll(ctx context.Context, c *client) (errs error) {
	for _, node := range c.nodes {
		if err := c.check(ctx, node, w.patience); err != nil {
			errs = errors.Join(errs, fmt.Errorf("%s: %w", node.address, err))
		} else {
			say("Checked    %s: its blocks are those seen saved; %s", node.address, c.verified())
		}
	}
	return errs
}

// life is what one node has said of itself. The chain as a whole would hide a node's
// loss, since the node fetches from the others whatever it finds missing or damaged.
type life struct {
	outages int
	losses  error
}

func (l *life) watch(ctx context.Context, node remote) {
	var had int64
	for up := false; wait.Sleep(ctx, pollEvery); {
		status, err := node.Status(ctx)
		if ctx.Err() != nil {
			return
		}
		if up && err != nil {
			l.outages++
			say("%s went down at height %d", node.address, had)
		}
		if up = err == nil; !up || status.SyncInfo.LatestBlockHeight == 0 { // it has yet to open its data
			continue
		}
		if has := status.SyncInfo; had > 0 && (has.LatestBlockHeight < had || has.EarliestBlockHeight > had) {
			l.losses = errors.Join(l.losses, fmt.Errorf("%s had block %d, and came back with %d to %d", node.address, had, has.EarliestBlockHeight, has.LatestBlockHeight))
		}
		had = status.SyncInfo.LatestBlockHeight
	}
}
