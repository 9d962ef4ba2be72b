package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/pubsub"
	pubsubquery "github.com/cometbft/cometbft/libs/pubsub/query"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/feed"
)

// These are as in CometBFT.
const (
	maxQueryBytes = 512
	eventTimeout  = 10 * time.Second
)

const (
	// A block's events come all at once, faster than they can be encoded, and CometBFT's buffer is for 200.
	// So a client may be further behind for burstTime, by up to burstBytes of blocks and results.
	burstTime, burstBytes = 10 * time.Second, 64 << 20
	// matchingTime is how long a subscription goes on with its events in one turn.
	matchingTime = 2 * time.Millisecond
)

// subscriptions are one websocket's.
type subscriptions struct {
	config *cmtconfig.RPCConfig
	feed   *feed.Feed
	// subscriber names the websocket. Its address would not: all that come by a Unix socket have the same.
	subscriber string
	client     fair.Client
	// budget is for public addresses, and nil for the operator's own.
	budget *fair.Budget
	// send writes the pieces of one message.
	send func(pieces ...[]byte) error
}

func (s subscriptions) subscribe(call rpctypes.RPCRequest, text string) (*coretypes.ResultSubscribe, error) {
	switch {
	case s.config.MaxSubscriptionClients == 0 || s.feed.Subscriptions(s.subscriber) >= s.config.MaxSubscriptionsPerClient:
		return nil, errors.New("the node takes no more subscriptions on this connection")
	case len(text) > maxQueryBytes:
		return nil, fmt.Errorf("the query is longer than %d bytes", maxQueryBytes)
	}
	wanted, err := pubsubquery.New(text)
	if err != nil {
		return nil, fmt.Errorf("the query cannot be parsed: %w", err)
	}
	subscription, err := s.feed.Subscribe(s.subscriber, wanted, burstBytes)
	if err != nil {
		return nil, err
	}
	query, _ := json.Marshal(text) // no string fails
	head, id := slices.Concat(appendHead(nil, call.ID), []byte(`{"query":`), query), call.ID
	go func() {
		subscription.End(s.forward(subscription, head))
		if err := subscription.Err(); !errors.Is(err, pubsub.ErrUnsubscribed) {
			_ = s.send(encodeAnswer(rpctypes.RPCServerError(id, fmt.Errorf("subscription was canceled (reason: %w)", err)))) // or else it hangs up
		}
	}()
	return &coretypes.ResultSubscribe{}, nil
}

// forward never goes on past an event that it could not send.
func (s subscriptions) forward(subscription *feed.Subscription, head []byte) (err error) {
	var behindSince time.Time
	for texts := [][]byte(nil); err == nil; {
		switch {
		case subscription.Behind()+len(texts) <= s.config.SubscriptionBufferSize:
			behindSince = time.Time{}
		case behindSince.IsZero():
			behindSince = time.Now()
		case time.Since(behindSince) > burstTime:
			return pubsub.ErrOutOfCapacity
		}
		if len(texts) == 0 {
			texts, err = s.match(subscription)
		} else if err = subscription.Err(); err == nil {
			err, texts[0], texts = s.send(head, texts[0], []byte("}")), nil, texts[1:]
		}
	}
	return err
}

// match waits for events, and then for a turn, in which it goes through some. It returns the texts of those that are wanted.
func (s subscriptions) match(subscription *feed.Subscription) (texts [][]byte, _ error) {
	if err := subscription.Await(); err != nil {
		return nil, err
	}
	if s.budget != nil {
		end, err := s.budget.Await(subscription.Context(), s.client)
		if err != nil {
			return nil, err
		}
		defer end()
	}
	core := background.Turn{Client: s.client}
	if err := core.Take(subscription.Context()); err != nil {
		return nil, err
	}
	defer core.End()
	for began, more := time.Now(), true; more; more = more && time.Since(began) < matchingTime {
		var event *feed.Event
		if event, more = subscription.Next(); event != nil {
			text, err := event.Text()
			if err != nil {
				return nil, err
			}
			texts = append(texts, text)
		}
	}
	return texts, nil
}
