package outcome

import (
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// BusCapacity lets consensus publish its own events while a full block's are matched against subscriptions.
	BusCapacity = 10_000
	// eventsQueued is some eight blocks', since all of a block's transactions count as one.
	eventsQueued = 32
)

// lateEvents publishes a block's events in their order, but not on consensus's thread. CometBFT spells out
// every attribute of every transaction as it publishes, which is a tenth of the time that a full block takes.
type lateEvents struct {
	bus       *cmttypes.EventBus
	queue     chan func() error
	listeners *Listeners
	block     *cmttypes.EventDataNewBlock // the last, whose other events follow it
}

// PublishLate is called before CometBFT starts.
func PublishLate(executor *comet.BlockExecutor, bus *cmttypes.EventBus) *Listeners {
	late := lateEvents{bus, make(chan func() error, eventsQueued), &Listeners{bus: bus, others: map[string]int{}}, &cmttypes.EventDataNewBlock{}}
	executor.SetEventBus(late)
	go late.run()
	return late.listeners
}

func (l lateEvents) run() {
	for {
		select {
		case <-l.bus.Quit():
			return
		case publish := <-l.queue:
			if err := publish(); err != nil {
				l.bus.Logger.Error("Cannot publish an event", "err", err)
			}
		}
	}
}

func later[E any](l lateEvents, publish func(E) error, event E) error {
	select {
	case l.queue <- func() error { return publish(event) }:
	case <-l.bus.Quit():
	}
	return nil
}

func (l lateEvents) PublishEventNewBlock(e cmttypes.EventDataNewBlock) error {
	*l.block = e
	return later(l, l.bus.PublishEventNewBlock, e)
}

func (l lateEvents) PublishEventNewBlockHeader(e cmttypes.EventDataNewBlockHeader) error {
	return later(l, l.bus.PublishEventNewBlockHeader, e)
}

func (l lateEvents) PublishEventNewBlockEvents(e cmttypes.EventDataNewBlockEvents) error {
	return later(l, l.bus.PublishEventNewBlockEvents, e)
}

func (l lateEvents) PublishEventNewEvidence(e cmttypes.EventDataNewEvidence) error {
	return later(l, l.bus.PublishEventNewEvidence, e)
}

// PublishEventTx takes a block's first for all of them.
func (l lateEvents) PublishEventTx(e cmttypes.EventDataTx) error {
	if e.Index > 0 {
		return nil
	}
	return later(l, l.publishTxs, *l.block)
}

func (l lateEvents) publishTxs(e cmttypes.EventDataNewBlock) error {
	if !l.listeners.wantTxs() {
		return nil
	}
	for i, tx := range e.Block.Txs {
		result := abci.TxResult{Height: e.Block.Height, Index: uint32(i), Tx: tx, Result: *e.ResultFinalizeBlock.TxResults[i]}
		if err := l.bus.PublishEventTx(cmttypes.EventDataTx{TxResult: result}); err != nil {
			return err
		}
	}
	return nil
}

func (l lateEvents) PublishEventValidatorSetUpdates(e cmttypes.EventDataValidatorSetUpdates) error {
	return later(l, l.bus.PublishEventValidatorSetUpdates, e)
}
