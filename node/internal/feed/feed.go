// Package feed hands the chain's events to subscribers, and never waits for one.
//
// CometBFT's bus matches every event against every query in one goroutine, and holds up the publisher when that is behind.
// Here the publisher only puts each batch in the subscriptions' queues. Each subscriber matches its own, in its own time.
package feed

import (
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
)

// eventBytes is what an event counts for, besides its encoded size.
const eventBytes = 512

// A Feed has subscribers, each with a name. The zero value is ready for use.
type Feed struct {
	mu          sync.Mutex
	subscribers map[string][]*Subscription
}

// Subscribe returns a subscription that ends with [pubsub.ErrOutOfCapacity] if it falls so many bytes behind, not counting the newest batch.
func (f *Feed) Subscribe(subscriber string, wanted *query.Query, mostBytes int) (*Subscription, error) {
	s := newSubscription(wanted, mostBytes)
	f.mu.Lock()
	defer f.mu.Unlock()
	own := f.of(subscriber)
	if slices.ContainsFunc(own, s.isLike) {
		return nil, pubsub.ErrAlreadySubscribed
	} else if f.subscribers == nil {
		f.subscribers = map[string][]*Subscription{}
	}
	f.subscribers[subscriber] = append(own, s)
	return s, nil
}

// of forgets those that have ended.
func (f *Feed) of(subscriber string) []*Subscription {
	own := slices.DeleteFunc(f.subscribers[subscriber], func(s *Subscription) bool { return s.Err() != nil })
	if len(own) == 0 {
		delete(f.subscribers, subscriber)
	} else {
		f.subscribers[subscriber] = own
	}
	return own
}

// Unsubscribe ends one of a subscriber's with [pubsub.ErrUnsubscribed], or all for a nil query.
func (f *Feed) Unsubscribe(subscriber string, wanted *query.Query) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.of(subscriber)
	for _, s := range before {
		if wanted == nil || s.query.String() == wanted.String() {
			s.End(pubsub.ErrUnsubscribed)
		}
	}
	if len(f.of(subscriber)) == len(before) {
		return pubsub.ErrSubscriptionNotFound
	}
	return nil
}

// Subscriptions counts a subscriber's.
func (f *Feed) Subscriptions(subscriber string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.of(subscriber))
}

// Subscribers counts those who have subscribed, and not unsubscribed.
func (f *Feed) Subscribers() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.subscribers)
}

// Publish is for an event that is small, and comes alone. kind is its tm.event.
func (f *Feed) Publish(kind string, data cmttypes.TMEventData) {
	f.publish(kind, func() ([]*Event, int) { return []*Event{newEvent(kind, data)}, 0 })
}

// PublishBlock publishes all of a block's events, in CometBFT's order. It fails only for the last of them, if the validators' keys cannot be read.
func (f *Feed) PublishBlock(whole cmttypes.EventDataNewBlock) error {
	block, results := whole.Block, whole.ResultFinalizeBlock
	size := sync.OnceValue(func() (bytes int) {
		for _, tx := range block.Txs {
			bytes += len(tx)
		}
		return bytes + results.Size() + block.LastCommit.Size()*int(cmttypes.MaxCommitSigBytes)
	})
	f.publish(cmttypes.EventNewBlock, func() ([]*Event, int) { return []*Event{newEvent(cmttypes.EventNewBlock, whole)}, size() })
	f.Publish(cmttypes.EventNewBlockHeader, cmttypes.EventDataNewBlockHeader{Header: block.Header})
	f.publish(cmttypes.EventNewBlockEvents, func() ([]*Event, int) {
		own := cmttypes.EventDataNewBlockEvents{Height: block.Height, Events: results.Events, NumTxs: int64(len(block.Txs))}
		return []*Event{newEvent(cmttypes.EventNewBlockEvents, own)}, (&abci.ResponseFinalizeBlock{Events: results.Events}).Size()
	})
	for _, evidence := range block.Evidence.Evidence {
		f.Publish(cmttypes.EventNewEvidence, cmttypes.EventDataNewEvidence{Height: block.Height, Evidence: evidence})
	}
	if len(block.Txs) > 0 {
		f.publish(cmttypes.EventTx, func() (events []*Event, bytes int) {
			for i, tx := range block.Txs {
				result := abci.TxResult{Height: block.Height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
				events = append(events, newEvent(cmttypes.EventTx, cmttypes.EventDataTx{TxResult: result}))
			}
			return events, size()
		})
	}
	updates, err := cmttypes.PB2TM.ValidatorUpdates(results.ValidatorUpdates)
	if len(updates) > 0 {
		f.Publish(cmttypes.EventValidatorSetUpdates, cmttypes.EventDataValidatorSetUpdates{ValidatorUpdates: updates})
	}
	return err
}

// publish makes a batch only if somebody may want it. All share that one.
func (f *Feed) publish(kind string, build func() (events []*Event, bytes int)) {
	var takers []*Subscription
	f.mu.Lock()
	for _, own := range f.subscribers {
		for _, s := range own {
			if s.kind == "" || s.kind == kind {
				takers = append(takers, s)
			}
		}
	}
	f.mu.Unlock()
	if len(takers) == 0 {
		return
	}
	events, bytes := build()
	shared := batch{events, bytes + eventBytes*len(events), new(sync.Map)}
	for _, s := range takers {
		s.add(shared)
	}
}
