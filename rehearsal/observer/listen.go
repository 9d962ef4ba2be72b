package observer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"

	"changeover/audit/record"
	"changeover/internal/wait"
)

const (
	reconnectInterval = 200 * time.Millisecond
	maxEventBytes     = 1 << 20
)

// listen follows a node's events, through any number of restarts. They date each height far more
// exactly than polling could, and they show votes that never reach a commit.
func (c *chain) listen(ctx context.Context, n *node) {
	events := []string{cmttypes.EventNewBlockHeader}
	if n.Votes {
		events = append(events, cmttypes.EventVote)
	}
	for ok := true; ok; ok = wait.Sleep(ctx, reconnectInterval) {
		_ = c.subscribe(ctx, n, events) // nodes are expected to come and go
	}
}

func (c *chain) subscribe(ctx context.Context, n *node, events []string) error {
	conn, _, err := new(websocket.Dialer).DialContext(ctx, "ws://"+n.RPC+"/websocket", nil) //nolint:bodyclose // the dialer has read it
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	conn.SetReadLimit(maxEventBytes)
	for id, event := range events {
		request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":"subscribe","params":{"query":"tm.event='%s'"}}`, id, event)
		if err := conn.WriteMessage(websocket.TextMessage, request); err != nil {
			return err
		}
	}
	for {
		_, message, err := conn.ReadMessage()
		if err != nil {
			return err
		}
		if err := c.onEvent(n, message); err != nil {
			return err
		}
	}
}

func (c *chain) onEvent(n *node, message []byte) error {
	var event struct {
		Error  *struct{ Data string }
		Result struct {
			Data struct {
				Value struct {
					Header struct {
						Height int64 `json:"height,string"`
					}
					Vote json.RawMessage
				}
			}
		}
	}
	if err := json.Unmarshal(message, &event); err != nil {
		return err
	}
	switch value := event.Result.Data.Value; {
	case event.Error != nil: // the node has dropped the subscription
		return errors.New(event.Error.Data)
	case value.Header.Height > 0:
		c.heard(n, value.Header.Height)
	case value.Vote != nil && c.votes.add(string(value.Vote)):
		return c.recordVote(n, value.Vote)
	}
	return nil
}

func (c *chain) recordVote(n *node, encoded []byte) error {
	var vote cmttypes.Vote
	if err := cmtjson.Unmarshal(encoded, &vote); err != nil {
		return err
	}
	kept, err := record.NewVote(&vote)
	if err != nil {
		return err
	}
	c.write(n, record.Entry{Vote: kept})
	return nil
}

// recentSet remembers at least the last recentSetSize strings, so that a vote that every node
// reports is recorded once.
type recentSet struct {
	mu           sync.Mutex
	newer, older map[string]bool
}

const recentSetSize = 4096

func newRecentSet() *recentSet { return &recentSet{newer: map[string]bool{}} }

// add reports whether s is new.
func (r *recentSet) add(s string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer[s] || r.older[s] {
		return false
	}
	if len(r.newer) == recentSetSize {
		r.newer, r.older = map[string]bool{}, r.newer
	}
	r.newer[s] = true
	return true
}
