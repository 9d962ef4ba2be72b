package ibcclient

import (
	"context"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
)

// EventsThatCameWith returns those of the block that wrote a key of IBC's store, which must have been there
// ever since, and its height. It needs no index. If that block's state is pruned, it gives the oldest block whose state is not.
func (c *Chain) EventsThatCameWith(ctx context.Context, key []byte) ([]abci.Event, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout) // the endpoint chooses how many steps there are, and how slow each is
	defer cancel()
	tip, err := c.Height(ctx)
	if err != nil {
		return nil, 0, err
	}
	height, err := firstOfRun(tip-1, func(height int64) (bool, error) { // the newest block may not have been executed yet
		value, err := callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) ([]byte, error) { return e.readIBC(ctx, key, height) })
		if isRefusal(err) { // the state is pruned
			return false, nil
		}
		return len(value) > 0, err
	})
	if err != nil {
		return nil, 0, err
	}
	events, err := c.EventsAt(ctx, height)
	return events, height, err
}

// EventsAt returns all the events of one block, its transactions' included.
func (c *Chain) EventsAt(ctx context.Context, height int64) ([]abci.Event, error) {
	return Call(ctx, c, func(ctx context.Context, rpc *rpchttp.HTTP) (events []abci.Event, _ error) {
		results, err := rpc.BlockResults(ctx, &height)
		if err != nil {
			return nil, err
		}
		for _, tx := range results.TxsResults {
			events = append(events, tx.GetEvents()...)
		}
		return append(events, results.FinalizeBlockEvents...), nil
	})
}

// firstOfRun finds the height since which something has held, by steps back from the last that double and then halve.
func firstOfRun(last int64, holds func(height int64) (bool, error)) (int64, error) {
	if held, err := holds(last); err != nil || !held {
		return 0, errors.Join(errors.New("it is not in the state"), err)
	}
	before, since := int64(0), last
	for step := int64(1); since-before > 1; step += min(step, last-step) {
		height := max(since-step, before+(since-before)/2)
		switch held, err := holds(height); {
		case err != nil:
			return 0, err
		case held:
			since = height
		default:
			before = height
		}
	}
	return since, nil
}
