package rpc

import (
	"context"
	"errors"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/libs/pubsub"
	pubsubquery "github.com/cometbft/cometbft/libs/pubsub/query"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"

	"example.org/changeover/node/internal/feed"
)

// mostUnread is how many bytes a subscriber within the process may fall behind.
const mostUnread = 4 * burstBytes

// ErrUnread is why a [Subscribing] client gives up.
var ErrUnread = errors.New("one of the chain's own servers is too far behind with the events that it subscribed to")

// Subscribing is a client within the process that can subscribe too, as the one can that the SDK gives a chain's own servers.
// Like a websocket, it hears of a block once that is vouched for.
type Subscribing struct {
	rpcclient.Client
	Feed *feed.Feed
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
func (s Subscribing) Subscribe(_ context.Context, subscriber, query string, _ ...int) (<-chan coretypes.ResultEvent, error) {
	wanted, err := pubsubquery.New(query)
	if err != nil {
		return nil, err
	}
	subscription, err := s.Feed.Subscribe(subscriber, wanted, mostUnread)
	if err != nil {
		return nil, err
	}
	out := make(chan coretypes.ResultEvent)
	go s.relay(subscription, query, out)
	return out, nil
}

func (s Subscribing) relay(from *feed.Subscription, query string, to chan<- coretypes.ResultEvent) {
	for from.Await() == nil {
		if event, _ := from.Next(); event != nil {
			select {
			case to <- coretypes.ResultEvent{Query: query, Data: event.Data, Events: event.Attributes()}:
			case <-from.Context().Done():
			}
		}
	}
	if errors.Is(from.Err(), pubsub.ErrOutOfCapacity) {
		s.Fail(ErrUnread)
	}
}

// Unsubscribe ends one subscription.
func (s Subscribing) Unsubscribe(_ context.Context, subscriber, query string) error {
	wanted, err := pubsubquery.New(query)
	if err != nil {
		return err
	}
	return s.Feed.Unsubscribe(subscriber, wanted)
}

// UnsubscribeAll ends all of a subscriber's.
func (s Subscribing) UnsubscribeAll(_ context.Context, subscriber string) error {
	return s.Feed.Unsubscribe(subscriber, nil)
}
