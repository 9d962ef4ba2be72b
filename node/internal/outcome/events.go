package outcome

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/feed"
	"example.org/changeover/node/internal/tip"
)

const (
	// BusCapacity spares consensus a wait for the bus's goroutine at each of its events.
	BusCapacity = 10_000
	// blocksQueued must be more than one, since it may take the next block to vouch for the first.
	blocksQueued = 8
)

// Events publishes each block's events once that is vouched for, and so shown by /status and every lookup.
// Whoever subscribes and then asks is thus told of each block in one way or the other.
type Events struct {
	// BlockEventPublisher is told at once of whatever the executor publishes.
	cmttypes.BlockEventPublisher
	// Feed is for clients. None subscribes to CometBFT's bus, which consensus waits for.
	Feed feed.Feed

	bus   *cmttypes.EventBus
	tip   *tip.Tip
	queue chan cmttypes.EventDataNewBlock
	lost  int64 // a block whose events cannot be published, or 0
	// latest has the last few blocks, each in the place that its height gives.
	latest [4]atomic.Pointer[cmttypes.Block]
}

// NewEvents returns a publisher for CometBFT's executor, which lasts as long as CometBFT's bus. If an indexer is fed from that bus,
// no event may wait before it, since a crash would leave its block out for good.
func NewEvents(bus *cmttypes.EventBus, feedsIndexer bool, chain *tip.Tip) (*Events, error) {
	e := &Events{BlockEventPublisher: cmttypes.NopEventBus{}, bus: bus, tip: chain, queue: make(chan cmttypes.EventDataNewBlock, blocksQueued)}
	if feedsIndexer {
		e.BlockEventPublisher = bus
	}
	all, err := bus.SubscribeUnbuffered(context.Background(), "clients", query.All)
	if err != nil {
		return nil, err
	}
	go e.repeatConsensus(all)
	go e.run()
	return e, nil
}

func (e *Events) repeatConsensus(from cmttypes.Subscription) {
	for {
		select {
		case <-from.Canceled():
			return
		case event := <-from.Out():
			switch event.Data().(type) {
			case cmttypes.EventDataRoundState, cmttypes.EventDataNewRound, cmttypes.EventDataCompleteProposal, cmttypes.EventDataVote:
				e.Feed.Publish(event.Events()[cmttypes.EventTypeKey][0], event.Data())
			}
		}
	}
}

// Resume queues the last block of an earlier process, if that is still to be vouched for. It comes just before CometBFT starts.
func (e *Events) Resume(states comet.StateStore, blocks *comet.BlockStore) {
	height := e.tip.Last().Height
	if height <= e.tip.Vouched() {
		return
	}
	results, err := states.LoadFinalizeBlockResponse(height)
	if err != nil { // as on a node that discards results
		results, err = states.LoadLastFinalizeBlockResponse(height)
	}
	block, meta := blocks.LoadBlock(height), blocks.LoadBlockMeta(height)
	if err != nil || block == nil || meta == nil || len(results.TxResults) != len(block.Txs) {
		e.lost = height
		return
	}
	e.queue <- cmttypes.EventDataNewBlock{Block: block, BlockID: meta.BlockID, ResultFinalizeBlock: *results}
}

// AdmitSubscriber fails while a subscription would skip a block.
func (e *Events) AdmitSubscriber() error {
	if e.tip.Vouched() < e.lost {
		return fmt.Errorf("%w: this node lacks the events of block %d, which it has yet to serve", tip.ErrCatchingUp, e.lost)
	}
	return nil
}

// PublishEventNewBlock takes a block's first event for all of them.
func (e *Events) PublishEventNewBlock(block cmttypes.EventDataNewBlock) error {
	e.placeOf(block.Block.Height).Store(block.Block)
	select {
	case e.queue <- block:
	case <-e.bus.Quit():
	}
	return e.BlockEventPublisher.PublishEventNewBlock(block)
}

func (e *Events) placeOf(height int64) *atomic.Pointer[cmttypes.Block] {
	return &e.latest[uint64(height)%uint64(len(e.latest))]
}

// Remembered returns a store that does not read, decode and hash again a block that has just been published.
func (e *Events) Remembered(stored comet.Blocks) comet.Blocks { return remembered{stored, e} }

type remembered struct {
	comet.Blocks
	events *Events
}

func (r remembered) LoadBlock(height int64) *cmttypes.Block {
	if block := r.events.placeOf(height).Load(); block != nil && block.Height == height {
		return block
	}
	return r.Blocks.LoadBlock(height)
}

func (e *Events) run() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		<-e.bus.Quit()
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-e.queue:
			if e.tip.AwaitVouched(ctx, next.Block.Height) != nil {
				return
			}
			if err := e.Feed.PublishBlock(next); err != nil {
				e.bus.Logger.Error("Cannot publish a block's events", "height", next.Block.Height, "err", err)
			}
		}
	}
}
