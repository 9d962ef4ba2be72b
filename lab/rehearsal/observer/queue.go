package observer

import (
	"context"
	"errors"

	rpcclient "github.com/cometbft/cometbft/rpc/client"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// recordQueues records, with proofs, the updates that a hub has queued for each of its consumers after a
// block. They show in no block until a channel is open, and by then the queue is gone.
func (c *chain) recordQueues(ctx context.Context, height int64, created []string) {
	c.consumers = append(c.consumers, created...)
	for _, consumer := range c.consumers {
		c.asking.Go(func() { c.recordProof(ctx, history.QueueKey(consumer), height) })
	}
}

func (c *chain) recordProof(ctx context.Context, key history.Key, height int64) {
	answer, from, ok := fetch(ctx, c, height, func(ctx context.Context, n *node) (*record.Query, error) {
		result, err := n.rpc.ABCIQueryWithOptions(ctx, key.Path(), []byte(key.Key), rpcclient.ABCIQueryOptions{Height: height, Prove: true})
		if err != nil {
			return nil, err
		}
		if !result.Response.IsOK() {
			return nil, errors.New(result.Response.Log)
		}
		return record.NewQuery(key.Path(), []byte(key.Key), result.Response)
	})
	if ok {
		c.write(from, record.Entry{Query: answer})
	}
}
