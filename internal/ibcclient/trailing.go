package ibcclient

import (
	"context"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

// longestTrail is how far behind a client an endpoint may be, and be waited for.
const longestTrail = 10 * time.Second

// AwaitTip is the followed chain's tip, at a height or above. It waits for an endpoint that trails the client by a little: on a busy link
// the client would be as far ahead again at the next try.
func (c *Client) AwaitTip(ctx context.Context, chain *Chain, least int64) (*cmttypes.LightBlock, error) {
	tip, err := chain.Tip(ctx)
	if err != nil {
		return nil, err
	}
	trail := c.Consensus.Timestamp.Sub(tip.Time)
	for began := time.Now(); err == nil && tip.Height < least; tip, err = chain.Tip(ctx) {
		if trail > longestTrail || time.Since(began)/2 > trail || !wait.Sleep(ctx, max(trail/4, pollInterval)) {
			return nil, fmt.Errorf("%s: the endpoint is at height %d, behind %d", chain.ID(), tip.Height, least)
		}
	}
	return tip, err
}
