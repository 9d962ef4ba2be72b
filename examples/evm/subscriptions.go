package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	evmrpc "github.com/cosmos/evm/rpc"
	evmfilters "github.com/cosmos/evm/rpc/namespaces/ethereum/eth/filters"
	"github.com/cosmos/evm/rpc/stream"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	ethfilters "github.com/ethereum/go-ethereum/eth/filters"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

// invalidRequest is the code that cosmos/evm gives these errors.
const invalidRequest = -32600

// A subscriber is for changeover. It serves one websocket's subscriptions in cosmos/evm's place, and hangs up if one would skip something.
type subscriber struct {
	rings   *rings
	heads   *heads
	client  *websocket.Conn
	writing sync.Mutex
	ends    map[ethrpc.ID]context.CancelFunc // only serve uses it
}

// A feed passes on a subscription's events, until ctx ends or one cannot be.
type feed func(ctx context.Context, send func(event any) error) error

// serve answers a request if that begins or ends a subscription.
func (s *subscriber) serve(ctx context.Context, message []byte) (served bool) {
	var (
		request map[string]json.RawMessage
		method  string
		params  []json.RawMessage
	)
	if json.Unmarshal(message, &request) != nil || json.Unmarshal(request["method"], &method) != nil || method != "eth_subscribe" && method != "eth_unsubscribe" {
		return false
	}
	answer := func(field string, value any) { // the relay hangs up if the client has gone
		_ = s.send(map[string]any{"jsonrpc": "2.0", "id": request["id"], field: value})
	}
	refuse := func(err error) { answer("error", map[string]any{"code": invalidRequest, "message": err.Error()}) }
	var subject string
	if json.Unmarshal(request["params"], &params) != nil || len(params) == 0 || json.Unmarshal(params[0], &subject) != nil {
		refuse(errors.New("invalid parameters"))
	} else if method == "eth_unsubscribe" {
		answer("result", s.end(ethrpc.ID(subject)))
	} else if events, err := s.feedOf(subject, params[1:]); err != nil {
		refuse(err)
	} else {
		id := ethrpc.NewID()
		answer("result", id)
		s.begin(ctx, id, events)
	}
	return true
}

func (s *subscriber) feedOf(kind string, params []json.RawMessage) (feed, error) {
	switch kind {
	case "newHeads":
		return follow(s.rings.heads(), s.heads.announce), nil
	case "newPendingTransactions":
		return follow(s.rings.hashes(), func(_ context.Context, hash common.Hash) (any, error) { return hash, nil }), nil
	case "logs":
		var wanted ethfilters.FilterCriteria
		if len(params) > 0 {
			if err := json.Unmarshal(params[0], &wanted); err != nil {
				return nil, err
			}
		}
		return follow(s.rings.logs(), func(_ context.Context, log *ethtypes.Log) (event any, _ error) {
			if len(evmfilters.FilterLogs([]*ethtypes.Log{log}, nil, nil, wanted.Addresses, wanted.Topics)) > 0 {
				event = log
			}
			return event, nil
		}), nil
	}
	return nil, fmt.Errorf("unsupported method %s", kind)
}

// follow feeds what comes from now on. eventOf returns nil for what is not wanted.
func follow[V any](ring *stream.Stream[V], eventOf func(context.Context, V) (any, error)) feed {
	offset := endOf(ring)
	return func(ctx context.Context, send func(any) error) error {
		for ctx.Err() == nil {
			brief, cancel := context.WithTimeout(ctx, time.Second) // the ring can fail to wake a reader
			items, to := ring.ReadBlocking(brief, offset)
			if cancel(); skips(offset, items, to) {
				return errFallenBehind
			}
			offset += len(items)
			for _, item := range items {
				event, err := eventOf(ctx, item)
				if err == nil && event != nil {
					err = send(event)
				}
				if err != nil || ctx.Err() != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (s *subscriber) begin(ctx context.Context, id ethrpc.ID, events feed) {
	ctx, s.ends[id] = context.WithCancel(ctx)
	go func() {
		err := events(ctx, func(event any) error {
			return s.send(evmrpc.SubscriptionNotification{Jsonrpc: "2.0", Method: "eth_subscription", Params: &evmrpc.SubscriptionResult{Subscription: id, Result: event}})
		})
		if ctx.Err() == nil {
			_ = s.client.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.CloseTryAgainLater, err.Error()), time.Now().Add(longestDoubt))
			_ = s.client.Close()
		}
	}()
}

func (s *subscriber) end(id ethrpc.ID) bool {
	end, found := s.ends[id]
	if found {
		delete(s.ends, id)
		end()
	}
	return found
}

func (s *subscriber) send(message any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.client.WriteJSON(message)
}
