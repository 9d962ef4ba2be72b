package rpc

import (
	"context"
	"errors"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/libs/pubsub"
	pubsubquery "github.com/cometbft/cometbft/libs/pubsub/query"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// mostUnread is how far a subscriber within the process may fall behind.
const mostUnread = 16 * burstEvents

// ErrUnread is why a [Subscribing] client gives up.
var ErrUnread = errors.New("one of the chain's own servers is too far behind with the events that it subscribed to")

// Subscribing is a client within the process that can subscribe too, as the one can that the SDK gives a chain's own servers.
// Like a websocket, it hears of a block once that is vouched for.
type Subscribing struct {
	rpcclient.Client
	Bus *cmttypes.EventBus
	// Fail must stop the subscriber. Such a server never subscribes again, so its clients would take a gap in its events for the truth.
	Fail func(error)
}

// Start has nothing to do, nor has Stop.
func (Subscribing) Start() error { return nil }

// Stop is as Start.
func (Subscribing) Stop() error { return nil }

// IsRunning is always true.
func (Subscribing) IsRunning() bool { return true }

// SetLogger is ignored, since the SDK's services share the client within.
func (Subscribing) SetLogger(cmtlog.Logger) {}

// Subscribe leaves no event out, whatever the capacity. As with CometBFT's clients, the channel is never closed.
func (s Subscribing) Subscribe(ctx context.Context, subscriber, query string, _ ...int) (<-chan coretypes.ResultEvent, error) {
	wanted, err := pubsubquery.New(query)
	if err != nil {
		return nil, err
	}
	subscription, err := s.Bus.SubscribeUnbuffered(ctx, subscriber, wanted)
	if err != nil {
		return nil, err
	}
	out := make(chan coretypes.ResultEvent)
	go s.relay(subscription, query, out)
	return out, nil
}

// relay is always ready for the bus, which would otherwise hold up blocks.
func (s Subscribing) relay(from cmttypes.Subscription, query string, to chan<- coretypes.ResultEvent) {
	var queue []pubsub.Message
	for {
		var reader chan<- coretypes.ResultEvent
		var next coretypes.ResultEvent
		if len(queue) > 0 {
			reader, next = to, coretypes.ResultEvent{Query: query, Data: queue[0].Data(), Events: queue[0].Events()}
		}
		select {
		case <-from.Canceled():
			return
		case reader <- next:
			queue[0], queue = pubsub.Message{}, queue[1:]
		case event := <-from.Out():
			if len(queue) == mostUnread {
				queue, to = nil, nil
				s.Fail(ErrUnread)
			} else if to != nil {
				queue = append(queue, event)
			}
		}
	}
}

// Unsubscribe ends one subscription.
func (s Subscribing) Unsubscribe(ctx context.Context, subscriber, query string) error {
	wanted, err := pubsubquery.New(query)
	if err != nil {
		return err
	}
	return s.Bus.Unsubscribe(ctx, subscriber, wanted)
}

// UnsubscribeAll ends all of a subscriber's.
func (s Subscribing) UnsubscribeAll(ctx context.Context, subscriber string) error {
	return s.Bus.UnsubscribeAll(ctx, subscriber)
}
