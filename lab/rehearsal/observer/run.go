package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/changeover/lab/audit/record"
)

// lastCallTimeout is how long Run may take, once told to stop, to fetch the blocks it knows of.
const lastCallTimeout = 10 * time.Second

// Run observes until ctx ends, and then until it has every block that it had heard of.
func Run(ctx context.Context, cfg Config) error {
	writer, err := record.Create(cfg.RecordDir, cfg.Name)
	if err != nil {
		return fmt.Errorf("start the record: %w", err)
	}
	return errors.Join(observe(ctx, cfg, writer), writer.Close())
}

func observe(ctx context.Context, cfg Config, writer *record.Writer) error {
	var chains []*chain
	for _, config := range cfg.Chains {
		c, err := newChain(config, writer)
		if err != nil {
			return err
		}
		chains = append(chains, c)
	}

	fetching, stopFetching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFetching()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastCallTimeout, stopFetching) })
	var running sync.WaitGroup
	for _, c := range chains {
		if c.Blocks {
			running.Go(func() {
				c.recordBlocks(fetching, ctx.Done())
				c.asking.Wait()
			})
		}
		for _, n := range c.nodes {
			if c.Blocks || n.Status {
				running.Go(func() { c.poll(ctx, n) })
			}
			if c.Blocks || n.Votes {
				running.Go(func() { c.listen(ctx, n) })
			}
		}
	}
	running.Wait()
	return nil
}
