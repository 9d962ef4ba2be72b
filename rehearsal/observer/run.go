package observer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"changeover/audit/record"
)

const (
	// lastCallTimeout is how long Run may take, once told to stop, to fetch the blocks it knows of.
	lastCallTimeout = 10 * time.Second
	// maxVoteSources bounds the nodes whose votes are listened to. Each reports every vote that it
	// sees, so the traffic grows with the square of the set.
	maxVoteSources = 24
)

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
	for i, config := range append([]Chain{cfg.Chain, cfg.Hub}, cfg.Links...) {
		c, err := newChain(config, i == 0, writer)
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
		running.Go(func() { c.recordBlocks(fetching, ctx.Done()) })
		stride := (len(c.nodes) + maxVoteSources - 1) / maxVoteSources
		for i, n := range c.nodes {
			running.Go(func() { c.poll(ctx, n) })
			running.Go(func() { c.listen(ctx, n, c.changesHands && i%stride == 0) })
		}
	}
	running.Wait()
	return nil
}
