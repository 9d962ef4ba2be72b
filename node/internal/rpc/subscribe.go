package rpc

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// publicEvents answers "subscribe" for public addresses. CometBFT encodes every event at once, afresh for each
// subscriber, and a large block takes seconds. Here each waits for its turn in the public's budget.
type publicEvents struct {
	server *Server
	bus    *cmttypes.EventBus
}

func (p publicEvents) subscribe(call *rpctypes.Context, text string) (*coretypes.ResultSubscribe, error) {
	config, subscriber := p.server.config, call.RemoteAddr()
	switch {
	case config.MaxSubscriptionClients == 0 || p.bus.NumClientSubscriptions(subscriber) >= config.MaxSubscriptionsPerClient:
		return nil, errors.New("the node takes no more subscriptions on this connection")
	case len(text) > maxQueryBytes:
		return nil, fmt.Errorf("the query is longer than %d bytes", maxQueryBytes)
	}
	wanted, err := pubsubquery.New(text)
	if err != nil {
		return nil, fmt.Errorf("the query cannot be parsed: %w", err)
	}
	open := call.Context()
	subscription, err := p.bus.Subscribe(open, subscriber, wanted, config.SubscriptionBufferSize)
	if err != nil {
		return nil, err
	}
	go func() {
		if err := p.forward(open, call, text, subscription); err != nil {
			_ = p.bus.Unsubscribe(context.Background(), subscriber, wanted) // the bus may have done so
			_ = send(open, call, rpctypes.RPCServerError(call.JSONReq.ID, fmt.Errorf("subscription was canceled (reason: %w)", err)))
		}
	}()
	return &coretypes.ResultSubscribe{}, nil
}

// forward returns nil if it was the client that ended the subscription.
func (p publicEvents) forward(open context.Context, call *rpctypes.Context, text string, subscription cmttypes.Subscription) error {
	for subscription.Err() == nil {
		select {
		case <-open.Done():
			return open.Err()
		case <-subscription.Canceled():
			if subscription.Err() == nil {
				return errors.New("the node is stopping")
			}
		case event := <-subscription.Out():
			end, err := p.server.shares.public.Await(open, fair.ClientAt(call.RemoteAddr()))
			if err != nil {
				return err
			}
			answer := rpctypes.NewRPCSuccessResponse(call.JSONReq.ID, &coretypes.ResultEvent{Query: text, Data: event.Data(), Events: event.Events()})
			end()
			if err := send(open, call, answer); err != nil {
				return err
			}
		}
	}
	if errors.Is(subscription.Err(), pubsub.ErrUnsubscribed) {
		return nil
	}
	return subscription.Err()
}

func send(open context.Context, call *rpctypes.Context, answer rpctypes.RPCResponse) error {
	ctx, cancel := context.WithTimeout(open, eventTimeout)
	defer cancel()
	return call.WSConn.WriteRPCResponse(ctx, answer)
}
