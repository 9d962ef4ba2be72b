package observer

import (
	"context"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/events"
)

const (
	reconnectInterval = 200 * time.Millisecond
	votesRemembered   = 4096
)

// listen follows a node's events, through any number of restarts. They date each height far more
// exactly than polling could, and they show votes that never reach a commit.
func (c *chain) listen(ctx context.Context, n *node) {
	kinds := []string{cmttypes.EventNewBlockHeader}
	if n.Votes {
		kinds = append(kinds, cmttypes.EventVote)
	}
	for ok := true; ok; ok = wait.Sleep(ctx, reconnectInterval) {
		_ = events.Listen(ctx, n.RPC, func(event events.Event) error { return c.onEvent(n, event) }, kinds...) // nodes are expected to come and go
	}
}

func (c *chain) onEvent(n *node, event events.Event) error {
	switch {
	case event.Header.Height > 0:
		c.heard(n, event.Header.Height)
	case event.Vote != nil && c.votes.AddNew(string(event.Vote)): // so a vote that every node reports is recorded once
		return c.recordVote(n, event.Vote)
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
