package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const (
	defaultMaxBatch = 250
	maxBatchBytes   = 128 << 10              // of packet data, so that few proofs are fetched in vain
	passInterval    = 200 * time.Millisecond // however fast blocks come
	idleInterval    = 2 * time.Second        // however slowly
	retryInterval   = 500 * time.Millisecond
	quietFailures   = 30 * time.Second // between log lines while a direction keeps failing
)

// Options tune [Link.Relay]. Each zero value means its default.
type Options struct {
	// Ports limits relaying to channels with one of these ports at either end. Default: all.
	Ports []string
	// MaxBatch is the most packet messages in one transaction. Default: 250.
	MaxBatch int
	// Refresh updates a client that trails its chain by this long, packets or no. Default: never.
	Refresh time.Duration
	// Log hears of deliveries and failures. Default: silence.
	Log *slog.Logger
	// Report, if set, hears the outcome of every pass, from two goroutines.
	Report func(Direction, error)
}

// Relay carries packets, acknowledgements and timeouts both ways, on every channel of the link's
// connection, until ctx ends. Failures are retried.
func (l *Link) Relay(ctx context.Context, options Options) {
	var both sync.WaitGroup
	for _, c := range l.relayers(options) {
		both.Go(func() { c.run(ctx) })
	}
	both.Wait()
}

// relayer relays in one direction.
type relayer struct {
	Direction
	options              Options
	log                  *slog.Logger
	fromEvents, toEvents *eventCache
	refreshed            time.Time     // From's block time when the client was last known to be fresh
	transit              time.Duration // how long the last transaction took to get into a block, or to fail
}

func (l *Link) relayers(options Options) [2]*relayer {
	options.MaxBatch = cmp.Or(options.MaxBatch, defaultMaxBatch)
	log := cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	a, b := newEventCache(l.A.Chain), newEventCache(l.B.Chain)
	return [2]*relayer{
		{Direction: l.ToB(), options: options, fromEvents: a, toEvents: b, log: log.With("from", l.A.Chain.ID(), "to", l.B.Chain.ID())},
		{Direction: l.ToA(), options: options, fromEvents: b, toEvents: a, log: log.With("from", l.B.Chain.ID(), "to", l.A.Chain.ID())},
	}
}

func (c *relayer) run(ctx context.Context) {
	var complained time.Time
	for {
		began := time.Now()
		height, delivered, err := c.pass(ctx)
		if ctx.Err() != nil {
			return
		}
		if c.options.Report != nil {
			c.options.Report(c.Direction, err)
		}
		if err != nil && time.Since(complained) > quietFailures {
			c.log.Warn("cannot relay everything", "error", err)
			complained = time.Now()
		}
		switch {
		case delivered > 0:
			complained = time.Time{}
		case err != nil:
			c.From.Chain.Rotate()
			c.To.Chain.Rotate()
			_ = wait.For(ctx, retryInterval) // the next pass notices if ctx has ended
		default:
			idle, cancel := context.WithTimeout(ctx, idleInterval)
			_, _ = c.From.Chain.WaitFor(idle, height+1) // a new block or the timeout: either is a reason to look
			cancel()
		}
		_ = wait.For(ctx, passInterval-time.Since(began))
	}
}

// pass delivers one batch of what From's newest header can prove. It may deliver some and fail others.
func (c *relayer) pass(ctx context.Context) (height int64, delivered int, err error) {
	header, err := c.From.Chain.Latest(ctx)
	if err != nil {
		return 0, 0, err
	}
	pendingMsgs, unplanned := c.pendingMsgs(ctx, header)
	if len(pendingMsgs) == 0 {
		return header.Height, 0, errors.Join(unplanned, c.refresh(ctx, header))
	}
	delivered, err = c.deliver(ctx, header.Height, pendingMsgs)
	return header.Height, delivered, errors.Join(unplanned, err)
}

// pendingMsgs plans a batch. Trouble with one lane is reported, and does not hold up the others.
func (c *relayer) pendingMsgs(ctx context.Context, header *cmttypes.Header) ([]pendingMsg, error) {
	provable := c.From.Chain.At(header.Height - 1)
	onFrom, err := readChannels(ctx, provable, c.From.ConnectionID)
	if err != nil {
		return nil, err
	}
	onTo, err := c.To.Chain.Channels(ctx, c.To.ConnectionID)
	if err != nil {
		return nil, err
	}
	destination, err := c.To.Chain.Latest(ctx)
	if err != nil {
		return nil, err
	}
	from := clock{c.From.Chain.IBCHeight(header.Height), header.Time}
	to := clock{c.To.Chain.IBCHeight(destination.Height + 1), destination.Time}

	began := time.Now()
	all := lanes(onFrom, onTo, c.options.Ports)
	perLane, failures := make([][]pendingMsg, len(all)), make([]error, len(all))
	inParallel(len(all), func(i int) {
		b, err := readBacklog(ctx, provable, c.To.Chain, all[i])
		if err != nil {
			failures[i] = err
			return
		}
		inbound, noInbound := c.fromEvents.fetch(ctx, sendOf, b.from, b.inbound)
		acks, noAck := c.fromEvents.fetch(ctx, ackOf, b.from, b.received)
		outbound, noOutbound := c.toEvents.fetch(ctx, sendOf, b.to, b.unreceived)
		perLane[i] = plan(b, contents{inbound, acks, outbound}, from, to)
		if len(perLane[i]) > c.options.MaxBatch {
			urgentFirst(perLane[i], c.soonAfter(destination.Height, destination.Time.Add(time.Since(began))))
		}
		failures[i] = errors.Join(noInbound, noAck, noOutbound)
	})
	return fairBatch(perLane, c.options.MaxBatch, maxBatchBytes), errors.Join(failures...)
}

func (c *relayer) refresh(ctx context.Context, header *cmttypes.Header) error {
	if c.options.Refresh == 0 || header.Time.Sub(c.refreshed) < c.options.Refresh {
		return nil
	}
	client, err := c.To.Chain.Client(ctx, c.To.ClientID)
	if err != nil {
		return err
	}
	if c.refreshed = client.Consensus.Timestamp; header.Time.Sub(c.refreshed) < c.options.Refresh {
		return nil
	}
	return c.UpdateClient(ctx)
}

// inParallel calls work with each number below n, a few at a time.
func inParallel(n int, work func(i int)) {
	var group sync.WaitGroup
	slots := make(chan struct{}, parallelRequests)
	for i := range n {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			work(i)
		})
	}
	group.Wait()
}
