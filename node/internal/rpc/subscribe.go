package rpc

import (
	"context"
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
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
)

// These are as in CometBFT.
const (
	maxQueryBytes = 512
	eventTimeout  = 10 * time.Second
)

// A block's events come all at once, faster than they can be encoded, and CometBFT's buffer is for 200.
// So a client may be behind by a full block's, but not for long, since events take memory.
const (
	burstEvents = 1 << 14
	burstTime   = 10 * time.Second
)

// subscriptions answers "subscribe". CometBFT's handler keeps a context for every event that it has sent, until the
// subscription ends, so a relayer that stays connected would fill the node's memory.
type subscriptions struct {
	config  *cmtconfig.RPCConfig
	bus     *cmttypes.EventBus
	speller *speller
	// subscriber names one websocket. Its address would not: all that come by a Unix socket have the same.
	subscriber string
	// budget is for public addresses, and nil for the operator's own. CometBFT encodes every event at once, afresh
	// for each subscriber, and a large block takes seconds. Here each of the public's waits for its turn.
	budget *fair.Budget
}

func (s subscriptions) subscribe(call *rpctypes.Context, text string) (*coretypes.ResultSubscribe, error) {
	config, subscriber := s.config, s.subscriber
	switch {
	case config.MaxSubscriptionClients == 0 || s.bus.NumClientSubscriptions(subscriber) >= config.MaxSubscriptionsPerClient:
		return nil, errors.New("the node takes no more subscriptions on this connection")
	case len(text) > maxQueryBytes:
		return nil, fmt.Errorf("the query is longer than %d bytes", maxQueryBytes)
	}
	wanted, err := pubsubquery.New(text)
	if err != nil {
		return nil, fmt.Errorf("the query cannot be parsed: %w", err)
	}
	open := call.Context()
	subscription, err := s.bus.Subscribe(open, subscriber, wanted, config.SubscriptionBufferSize+burstEvents)
	if err != nil {
		return nil, err
	}
	go func() {
		if err := s.forward(open, call, text, subscription); err != nil {
			_ = s.bus.Unsubscribe(context.Background(), subscriber, wanted) // the bus may have done so
			// With no time limit, or a connection that outlasted it would stay open and silent.
			_ = call.WSConn.WriteRPCResponse(open, rpctypes.RPCServerError(call.JSONReq.ID, fmt.Errorf("subscription was canceled (reason: %w)", err)))
		}
	}()
	return &coretypes.ResultSubscribe{}, nil
}

// forward returns nil if it was the client that ended the subscription. It never goes on past an event that it could not send.
func (s subscriptions) forward(open context.Context, call *rpctypes.Context, text string, subscription cmttypes.Subscription) error {
	var behindSince time.Time
	for coming := subscription.Out(); subscription.Err() == nil; {
		select {
		case <-open.Done():
			return open.Err()
		case <-subscription.Canceled():
			if subscription.Err() == nil {
				return errors.New("the node is stopping")
			}
		case event := <-coming:
			switch {
			case len(coming) <= s.config.SubscriptionBufferSize:
				behindSince = time.Time{}
			case behindSince.IsZero():
				behindSince = time.Now()
			case time.Since(behindSince) > burstTime:
				return pubsub.ErrOutOfCapacity
			}
			if err := s.send(open, call, text, event); err != nil {
				return err
			}
		}
	}
	if errors.Is(subscription.Err(), pubsub.ErrUnsubscribed) {
		return nil
	}
	return subscription.Err()
}

func (s subscriptions) encode(open context.Context, call *rpctypes.Context, text string, event pubsub.Message) (rpctypes.RPCResponse, error) {
	if s.budget != nil {
		end, err := s.budget.Await(open, fair.ClientAt(call.RemoteAddr()))
		if err != nil {
			return rpctypes.RPCResponse{}, err
		}
		defer end()
	}
	rest, err := s.speller.spell(event)
	query, _ := json.Marshal(text) // no string fails
	return rpctypes.RPCResponse{JSONRPC: "2.0", ID: call.JSONReq.ID, Result: slices.Concat([]byte(`{"query":`), query, rest)}, err
}

func (s subscriptions) send(open context.Context, call *rpctypes.Context, text string, event pubsub.Message) error {
	answer, err := s.encode(open, call, text, event)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(open, eventTimeout)
	defer cancel()
	return call.WSConn.WriteRPCResponse(ctx, answer)
}
