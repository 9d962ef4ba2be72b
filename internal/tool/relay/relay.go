package relay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

const (
	defaultMaxBatch = 250
	maxBatchBytes   = 128 << 10 // of packet data, so that few proofs are fetched in vain
	// A pass has up to a window of batches under way at once.
	firstWindow, maxWindow = 8, 16

	passInterval     = 200 * time.Millisecond // however fast blocks come
	idleInterval     = 2 * time.Second        // however slowly
	looksPerPatience = 5                      // passes, for a relayer of last resort
	retryInterval    = 500 * time.Millisecond
	quietFailures    = 30 * time.Second // between log lines while a direction keeps failing
)

// ErrPutOff is the outcome of a pass that had no failure of its own, while a message that failed earlier is still owed.
var ErrPutOff = errors.New("a message that has failed waits for its next try")

// Options tune [Run]. Each zero value means its default.
type Options struct {
	// Ports limits relaying to channels with one of these ports at either end. Default: all.
	Ports []string
	// MaxBatch is the most packet messages in one transaction. Default: 250.
	MaxBatch int
	// Refresh updates a client that trails its chain by this long, packets or no. Default: never.
	Refresh time.Duration
	// Patience makes this a relayer of last resort, which carries only what others have left waiting for
	// about this long. A block of the destination counts as a second at most. Default: it carries all at once.
	Patience time.Duration
	// LookEvery has it look for work at this pace, however fast blocks come. Default: at every block, or a few times in a patience.
	LookEvery time.Duration
	// Budgets limit what it pays on each chain, by the chain's id. Default: no limit.
	Budgets map[string]Budget
	// Memories hold each chain's events, by its id. Runs that share one share its bounds. Default: one of its own.
	Memories map[string]*Memory
	// TakesTurns has it go by every pair of the chains' endpoints in turn, so that one honest endpoint of each is enough.
	// Default: it stays with those that answer, until a pass fails.
	TakesTurns bool
	// Begin, if set, gives each pass its context, and a way to end it.
	Begin func(context.Context, ibcclient.Direction) (context.Context, context.CancelFunc)
	// Log hears of deliveries and failures. Default: silence.
	Log *slog.Logger
	// Report, if set, hears the outcome of every pass, from two goroutines. That may be [ErrPutOff].
	Report func(direction ibcclient.Direction, delivered int, err error)
}

// Run carries packets, acknowledgements and timeouts both ways, on every channel of the link's
// connection or between its pair of clients, until ctx ends. Failures are retried.
func Run(ctx context.Context, link *ibcclient.Link, options Options) {
	var all sync.WaitGroup
	bothWays := func(options Options, forSlow bool) {
		a, b := newEventCache(link.A.Chain, options), newEventCache(link.B.Chain, options)
		for _, c := range []*relayer{newRelayer(link.ToB(), options, a, b), newRelayer(link.ToA(), options, b, a)} {
			c.chains, c.forSlow = []*ibcclient.Chain{link.A.Chain, link.B.Chain}, forSlow
			all.Go(func() { c.run(ctx) })
		}
	}
	bothWays(options, false)
	if options.TakesTurns && ibcclient.Pairs(link.A.Chain, link.B.Chain) > 1 {
		bothWays(options.forSlowEndpoints(), true)
	}
	all.Wait()
}

// relayer relays in one direction.
type relayer struct {
	ibcclient.Direction
	options              Options
	log                  *slog.Logger
	fromEvents, toEvents *eventCache

	turns   ibcclient.Turns
	chains  []*ibcclient.Chain // in the same order for both directions
	forSlow bool               // it takes only the turns that the other relayer of its direction passes over

	refreshed time.Time    // From's block time when the client was last known to be fresh
	transit   atomic.Int64 // how long the last transaction took to get into a block, or a later one to fail, if that was longer
	putOff    atomic.Bool  // the last pass found a message owed that has failed before
	underWay  *delivery    // the last pass's, if that did not wait for it
	window    int          // how many batches a pass may have under way
	room      room
	sample    sample // never taken under a budget, which is charged by what each simulation shows

	vigils  map[string]*vigil // by the id of To's end; none without a patience
	listing listing
	spent   spentLanes
	stuck   stuck
	budget  Budget                        // nil for no limit
	shunned *lru.Cache[string, time.Time] // senders, and until when
}

func newRelayer(d ibcclient.Direction, options Options, fromEvents, toEvents *eventCache) *relayer {
	options.MaxBatch = cmp.Or(options.MaxBatch, defaultMaxBatch)
	options.LookEvery = cmp.Or(options.LookEvery, options.Patience/looksPerPatience)
	shunned, _ := lru.New[string, time.Time](mostShunned) // fails only on a size below one
	return &relayer{
		Direction: d, options: options, fromEvents: fromEvents, toEvents: toEvents,
		log:    cmp.Or(options.Log, slog.New(slog.DiscardHandler)).With("from", d.From.Chain.ID(), "to", d.To.Chain.ID()),
		window: firstWindow, budget: options.Budgets[d.To.Chain.ID()], shunned: shunned,
	}
}

func (c *relayer) run(ctx context.Context) {
	defer func() { c.underWay.wait() }()
	var complained time.Time
	for {
		began, inTurn := time.Now(), c.awaitTurn(ctx)
		height, delivered, err := c.pass(inTurn)
		if ctx.Err() != nil {
			return
		}
		if c.options.Report != nil {
			c.options.Report(c.Direction, delivered, cmp.Or(err, c.stuck.err(), c.stillOwed()))
		}
		if err != nil && time.Since(complained) > quietFailures {
			c.log.Warn("cannot relay everything", "error", err)
			complained = time.Now()
		}
		switch {
		case delivered > 0:
			complained = time.Time{}
		case err != nil:
			if endsTurn(err) {
				c.leave(c.From.Chain, c.To.Chain)
			}
			_ = wait.For(ctx, retryInterval) // the next pass notices if ctx has ended
		case c.options.LookEvery == 0 && c.underWay == nil:
			idle, cancel := context.WithTimeout(ctx, idleInterval)
			_, _ = c.From.Chain.WaitFor(idle, height+1) // a new block or the timeout: either is a reason to look
			cancel()
		}
		_ = wait.For(ctx, max(passInterval, c.options.LookEvery)-time.Since(began))
	}
}

func (c *relayer) stillOwed() error {
	if c.putOff.Swap(false) {
		return ErrPutOff
	}
	return nil
}

// pass delivers what From's newest header can prove, as far as the window allows. It may deliver some and fail others.
// In a backlog it reports on the last pass's messages, and leaves its own to the next.
func (c *relayer) pass(ctx context.Context) (height int64, delivered int, err error) {
	if c.options.Begin != nil {
		var end context.CancelFunc
		ctx, end = c.options.Begin(ctx, c.Direction)
		defer end()
	}
	header, err := c.From.Chain.Recent(ctx, passInterval)
	if err != nil {
		return 0, 0, err
	}
	pendingMsgs, unplanned := c.pendingMsgs(ctx, header)
	defer func() {
		if err != nil || slices.ContainsFunc(pendingMsgs, pendingMsg.closes) {
			c.listing.drop()
		}
	}()
	if len(pendingMsgs) == 0 && c.underWay == nil {
		return header.Height, 0, errors.Join(unplanned, c.refresh(ctx, header))
	}
	earlier, own := c.underWay, c.dispatch(ctx, header.Height, pendingMsgs)
	if c.underWay = nil; c.mayOutlastPass(pendingMsgs) {
		<-own.proven
		if c.underWay, own = own, nil; earlier == nil {
			return header.Height, 0, unplanned
		}
	}
	o := earlier.wait().and(own.wait())
	for _, m := range o.delivered {
		if vigil := c.vigils[m.lane.to.ID]; vigil != nil {
			vigil.carried(m)
		}
	}
	c.adjustWindow(o)
	c.stuck.lost(o.lost)
	if err = errors.Join(unplanned, o.err); !endsTurn(err) && len(o.lost) > 0 && len(o.delivered) == 0 { // such an error has the caller do so
		c.leave(c.To.Chain) // the rival's transaction may be in this endpoint's mempool alone, and never reach a block
	}
	return header.Height, len(o.delivered), err
}

// adjustWindow sends more at once while To takes it promptly, and less when it is slow or a rival gets there first.
func (c *relayer) adjustWindow(o outcome) {
	if len(o.delivered) > len(o.lost) && c.lastTransit() < expiryMargin {
		c.window = min(2*c.window, maxWindow)
	} else {
		c.window = max(c.window/2, 1)
	}
}

func (c *relayer) lastTransit() time.Duration { return time.Duration(c.transit.Load()) }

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
