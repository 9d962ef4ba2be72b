// Package events listens to a node's websocket, which dates a block far more exactly than polling could.
package events

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gorilla/websocket"
)

const maxEventBytes = 1 << 20

// An Event is a new block's height, or a vote. The reply to a subscription is one that has neither.
type Event struct {
	Header struct {
		Height int64 `json:"height,string"`
	}
	Vote json.RawMessage
}

// Listen hands each event of some kinds to hear. It returns once that fails, ctx ends, or the node at
// rpc, a host:port, has gone or has dropped a subscription.
func Listen(ctx context.Context, rpc string, hear func(Event) error, kinds ...string) error {
	conn, _, err := new(websocket.Dialer).DialContext(ctx, "ws://"+rpc+"/websocket", nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.SetReadLimit(maxEventBytes)
	for id, kind := range kinds {
		request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":"subscribe","params":{"query":"tm.event='%s'"}}`, id, kind)
		if err := conn.WriteMessage(websocket.TextMessage, request); err != nil {
			return err
		}
	}
	for {
		_, message, err := conn.ReadMessage()
		if err != nil {
			return err
		}
		event, err := Parse(message)
		if err == nil {
			err = hear(event)
		}
		if err != nil {
			return err
		}
	}
}

// Parse reads one of a node's messages. It fails on the one that says that a subscription has been dropped.
func Parse(message []byte) (Event, error) {
	var parsed struct {
		Error  *struct{ Data string }
		Result struct{ Data struct{ Value Event } }
	}
	if err := json.Unmarshal(message, &parsed); err != nil {
		return Event{}, err
	}
	if parsed.Error != nil {
		return Event{}, errors.New(parsed.Error.Data)
	}
	return parsed.Result.Data.Value, nil
}
