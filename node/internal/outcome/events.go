package outcome

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

const (
	// BusCapacity lets consensus publish its own events while a full block's are matched against subscriptions.
	BusCapacity = 10_000
	// blocksQueued must be more than one, since it may take the next block to vouch for the first.
	blocksQueued = 8
)

// Events publishes each block's events once that is vouched for, and so shown by /status and every lookup.
// Whoever subscribes and then asks is thus told of each block in one way or the other.
//
// None of that is on consensus's thread. CometBFT spells out every attribute of every
// transaction as it publishes, which is a tenth of the time that a full block takes.
type Events struct {
	// BlockEventPublisher is told at once of whatever the executor publishes.
	cmttypes.BlockEventPublisher
	*Listeners
	// Bus is the one for clients.
	Bus *cmttypes.EventBus

	tip   *tip.Tip
	queue chan cmttypes.EventDataNewBlock
	lost  int64 // a block whose events cannot be published, or 0
	// latest has the last few blocks, each in the place that its height gives.
	latest [4]atomic.Pointer[cmttypes.Block]
}

// NewEvents returns a publisher for CometBFT's executor, which lasts as long as CometBFT's bus. If an indexer is fed from that bus,
// no event may wait before it, since a crash would leave its block out for good. Clients then get another.
func NewEvents(bus *cmttypes.EventBus, feedsIndexer bool, chain *tip.Tip) (_ *Events, err error) {
	e := &Events{BlockEventPublisher: cmttypes.NopEventBus{}, Bus: bus, tip: chain, queue: make(chan cmttypes.EventDataNewBlock, blocksQueued)}
	if feedsIndexer {
		e.BlockEventPublisher = bus
		if e.Bus, err = withoutBlocks(bus); err != nil {
			return nil, err
		}
	}
	e.Listeners = &Listeners{bus: e.Bus, others: map[string]int{}}
	go e.run()
	return e, nil
}

// withoutBlocks returns a bus that repeats another's events of consensus.
func withoutBlocks(from *cmttypes.EventBus) (*cmttypes.EventBus, error) {
	to := cmttypes.NewEventBusWithBufferCapacity(BusCapacity)
	all, err := from.SubscribeUnbuffered(context.Background(), "clients", query.All)
	if err != nil {
		return nil, err
	} else if err := to.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer to.Stop() //nolint:errcheck // it has started, and nothing else stops it
		for {
			select {
			case <-all.Canceled():
				return
			case event := <-all.Out():
				switch event.Data().(type) {
				case cmttypes.EventDataRoundState, cmttypes.EventDataNewRound, cmttypes.EventDataCompleteProposal, cmttypes.EventDataVote:
					_ = to.Publish(event.Events()[cmttypes.EventTypeKey][0], event.Data()) // it fails only for a deadline
				}
			}
		}
	}()
	return to, nil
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
	case <-e.Bus.Quit():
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
		<-e.Bus.Quit()
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-e.queue:
			if e.tip.AwaitVouched(ctx, next.Block.Height) != nil {
				return
			}
			if err := e.publish(next); err != nil {
				e.Bus.Logger.Error("Cannot publish a block's events", "height", next.Block.Height, "err", err)
			}
		}
	}
}

// publish keeps to CometBFT's order.
func (e *Events) publish(whole cmttypes.EventDataNewBlock) error {
	block, results := whole.Block, whole.ResultFinalizeBlock
	err := errors.Join(
		e.Bus.PublishEventNewBlock(whole),
		e.Bus.PublishEventNewBlockHeader(cmttypes.EventDataNewBlockHeader{Header: block.Header}),
		e.Bus.PublishEventNewBlockEvents(cmttypes.EventDataNewBlockEvents{Height: block.Height, Events: results.Events, NumTxs: int64(len(block.Txs))}),
	)
	for _, evidence := range block.Evidence.Evidence {
		err = errors.Join(err, e.Bus.PublishEventNewEvidence(cmttypes.EventDataNewEvidence{Height: block.Height, Evidence: evidence}))
	}
	if len(block.Txs) > 0 && e.wantTxs() {
		for i, tx := range block.Txs {
			result := abci.TxResult{Height: block.Height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
			err = errors.Join(err, e.Bus.PublishEventTx(cmttypes.EventDataTx{TxResult: result}))
		}
	}
	updates, malformed := cmttypes.PB2TM.ValidatorUpdates(results.ValidatorUpdates)
	if len(updates) > 0 {
		err = errors.Join(err, e.Bus.PublishEventValidatorSetUpdates(cmttypes.EventDataValidatorSetUpdates{ValidatorUpdates: updates}))
	}
	return errors.Join(err, malformed)
}
