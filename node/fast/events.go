package fast

import (
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// lateEvents publishes a block's events in their order, but not on consensus's thread. CometBFT spells out
// every attribute of every transaction as it publishes, which is a tenth of the time that a full block takes.
type lateEvents struct {
	bus       *cmttypes.EventBus
	queue     chan func() error
	listeners *listeners
}

func publishLate(state *comet.Consensus, heard *listeners) {
	if executor, err := comet.ExecutorOf(state); err == nil {
		late := lateEvents{heard.bus, make(chan func() error, eventsQueued), heard}
		executor.SetEventBus(late)
		go late.run()
	}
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

func (l lateEvents) PublishEventTx(e cmttypes.EventDataTx) error {
	return later(l, func(e cmttypes.EventDataTx) error {
		if !l.listeners.wantTxs() {
			return nil
		}
		return l.bus.PublishEventTx(e)
	}, e)
}

func (l lateEvents) PublishEventValidatorSetUpdates(e cmttypes.EventDataValidatorSetUpdates) error {
	return later(l, l.bus.PublishEventValidatorSetUpdates, e)
}
