package ibcclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"
)

const (
	callsPerRequest = 10 // CometBFT's default limit
	batchesAtOnce   = 25
	// unbatchedFor is how long an endpoint gets no batch after one has failed. A proxy may take none at all.
	unbatchedFor = time.Minute
)

// ProveMany is a short cut to [Chain.Prove] for each key. A busy or distant node takes about as long over a request
// with ten calls as over one. It asks one endpoint, and leaves out each key for which that gave no true proof.
func (c *Chain) ProveMany(ctx context.Context, at *cmttypes.LightBlock, store string, keys [][]byte) map[string]Proven {
	e := c.inOrder(c.Preferred())[0]
	if only, chosen := c.Chosen(ctx); chosen {
		e = c.endpoints[only]
	}
	found := make(map[string]Proven, len(keys))
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(batchesAtOnce)
	for some := range slices.Chunk(keys, callsPerRequest) {
		if failed := e.batchFailed.Load(); len(some) == 1 || failed != nil && time.Since(*failed) < unbatchedFor {
			break // a batch of one is not answered as a batch
		}
		asking.Go(func() error {
			proofs, err := callEndpoints(c.Only(ctx, int(e.index)), c, func(ctx context.Context, e *endpoint) (map[string]Proven, error) {
				return c.proveBatch(ctx, e, at, store, some)
			})
			if err != nil && ctx.Err() == nil {
				e.batchFailed.Store(new(time.Now()))
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(found, proofs)
			return nil
		})
	}
	_ = asking.Wait()
	return found
}

func (c *Chain) proveBatch(ctx context.Context, e *endpoint, at *cmttypes.LightBlock, store string, keys [][]byte) (map[string]Proven, error) {
	batch, answers := e.plain.NewRequestBatch(), make([]plainJSON[struct{ Response queryAnswer }], len(keys))
	for i, key := range keys {
		if _, err := batch.Call(ctx, "abci_query", queryParams(keyPath(store), key, at.Height-1, true), &answers[i]); err != nil {
			return nil, err
		}
	}
	if _, err := batch.Send(ctx); err != nil {
		return nil, err
	}
	proofs := make(map[string]Proven, len(keys))
	for i, key := range keys {
		if answer := answers[i].value.Response; answer.Code == abci.CodeTypeOK {
			proven, err := c.provenBy(answer, at, store, key)
			if err != nil {
				return nil, err
			}
			proofs[string(key)] = proven
		}
	}
	return proofs, nil
}
