package load

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/counter"
)

const (
	// contractsInUse is how many of the newest contracts are called.
	contractsInUse  = 64
	listingInterval = 500 * time.Millisecond
)

// contracts are those that the chain has been seen to have, newest first. A block that has a call comes after the upload.
type contracts struct {
	newest atomic.Pointer[[]string]
}

func (c *contracts) keepListing(ctx context.Context, on *chain, uploader string) {
	for ok := true; ok; ok = wait.Sleep(ctx, listingInterval) {
		var answer counter.Message
		err := on.endpoint.query(ctx, counter.NewestPath, counter.Newest(uploader, contractsInUse), &answer)
		if listed := answer.Listed(); err == nil && len(listed) > 0 {
			c.newest.Store(&listed)
		}
	}
}

func (c *contracts) pick(age uint64) (address string, found bool) {
	listed := c.newest.Load()
	if listed == nil {
		return "", false
	}
	return (*listed)[age%uint64(len(*listed))], true
}
