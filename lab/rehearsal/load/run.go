package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

const (
	stopFileInterval = 20 * time.Millisecond
	progressInterval = 250 * time.Millisecond
	recordDelay      = 20 * time.Millisecond
	// leastSleep lets a few payments share the cost of waking the client. It counts in their waits.
	leastSleep = 2 * time.Millisecond
	// lotsAhead lasts through a peak, for a load that outlasts what was signed before it.
	lotsAhead = 30
)

// Run offers the load until the stop file appears, and returns when all of it is saved.
// If ctx ends first it returns at once; what is still pending is in the record.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.validate(); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	writer, err := record.Create(cfg.RecordDir, cfg.Name)
	if err != nil {
		return fmt.Errorf("start the record: %w", err)
	}
	writer.Buffer(recordDelay)
	c := newClient(cfg, writer)
	ctx, stop := context.WithCancel(ctx)
	mirror, ctx := errgroup.WithContext(ctx)
	if cfg.WireFile != "" {
		mirror.Go(func() error { return c.wire.Mirror(ctx, cfg.WireFile) })
	}
	c.run(ctx)
	stop()
	return errors.Join(mirror.Wait(), c.saveProgress(), writer.Close())
}

func (c *client) run(ctx context.Context) {
	sending, stopSending := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stopSending()
	for _, chain := range c.chains {
		background.Go(func() { chain.follow(sending) })
	}
	background.Go(func() { c.fixed.nodes.keepListing(sending, c.home) })
	if c.cfg.Uploader != "" {
		background.Go(func() { c.contracts.keepListing(sending, c.home, c.cfg.Uploader) })
	}

	lots := make(chan lot, lotsAhead)
	if c.cfg.Rate > 0 {
		signed := newPresigner(ctx, c)
		background.Go(func() { signed.supply(sending, lots) })
	}
	crowd := newCrowd(c)
	background.Go(func() { c.reportProgress(sending) })
	if c.cfg.StartFile != "" {
		awaitFile(ctx, c.cfg.StartFile)
	}

	offering, stopOffering := context.WithCancel(ctx)
	var offerers sync.WaitGroup
	if c.cfg.Rate > 0 {
		offerers.Go(func() { c.offerSchedule(offering, sending, lots) })
	}
	if crowd != nil {
		offerers.Go(func() { crowd.run(offering, sending) })
	}
	if c.cfg.Shard < len(c.cfg.Links) {
		offerers.Go(func() { c.probe(offering, sending) })
	}
	awaitFile(ctx, c.cfg.StopFile)
	stopOffering()
	offerers.Wait()
	c.home.record.Write(record.Entry{Chain: c.home.ID, Mark: &record.Mark{Kind: record.LoadClosed, Who: c.cfg.Name}})
	c.wallets.Wait()
	c.flying.Wait()
}

// offerSchedule keeps each order's due time however late the client itself is, so that a slow
// client shows as waiting and not as less load.
func (c *client) offerSchedule(offering, sending context.Context, lots <-chan lot) {
	start := time.Now()
	for orders := range lots {
		for _, o := range orders {
			due := start.Add(o.due)
			if early := time.Until(due); early > 0 {
				wait.Sleep(offering, max(early, leastSleep))
			}
			if offering.Err() != nil {
				return
			}
			c.offer(sending, o, due)
		}
	}
}

func (c *client) reportProgress(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, progressInterval) {
		if err := c.saveProgress(); err != nil {
			slog.Warn("cannot report progress", "error", err)
		}
	}
}

func (c *client) saveProgress() error {
	if c.cfg.ProgressFile == "" {
		return nil
	}
	return c.tally.snapshot().write(c.cfg.ProgressFile)
}

func awaitFile(ctx context.Context, file string) {
	for !exists(file) && wait.Sleep(ctx, stopFileInterval) {
		continue
	}
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}
