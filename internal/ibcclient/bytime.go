package ibcclient

import (
	"context"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// straddle finds the last block that is dated before a time, and the one that follows it, at or below top.
// If that is top itself, none follows. If the source lacks it, the error comes with the lowest block that it has.
func straddle(ctx context.Context, source Source, top *cmttypes.LightBlock, at time.Time) (before, after *cmttypes.LightBlock, err error) {
	if top.Time.Before(at) {
		return top, nil, nil
	}
	after, err = top, fmt.Errorf("%w: %s has no block before %s", ErrNoPath, top.ChainID, at.UTC().Format(time.RFC3339))
	for low, stride := int64(0), int64(1); after.Height-low > 1; {
		stride = min(stride, (after.Height-low)/2)
		height := after.Height - stride
		if block, missing := source.LightBlock(ctx, height); missing != nil || block.Time.Before(at) {
			low, before, err = height, block, missing
		} else {
			after, stride = block, 2*stride
		}
	}
	return before, after, err
}

// WithinDrift is the newest block, up to tip, that the client does not take to be from the future. Its host goes by the time of its
// own last block, so where blocks are slower than the client's clock drift, that is never the tip.
func (c *Client) WithinDrift(ctx context.Context, source Source, tip *cmttypes.LightBlock, hostTime time.Time) (*cmttypes.LightBlock, error) {
	block, _, err := straddle(ctx, source, tip, c.horizon(hostTime))
	return block, err
}

// horizon is the earliest date that the client refuses.
func (c *Client) horizon(hostTime time.Time) time.Time { return hostTime.Add(c.State.MaxClockDrift) }
