package relay

import (
	"context"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	// indexLag is more than an index trails its chain by. A search that has backed off this far will not succeed.
	indexLag = 2 * time.Second
	// stateSearchPace bounds what is spent on packets whose blocks are gone, of which a chain may have thousands.
	stateSearchPace = time.Second
)

// searchState is for an event that the index lacks. A stock node indexes a block after it has committed
// it, and if it is killed in between, it never does. Every packet of that block would be stuck for good.
func (c *eventCache) searchState(ctx context.Context, key eventKey, end ibcclient.ChannelEnd) {
	if c.entry(key).pause < indexLag || !c.searchingState.TryLock() {
		return
	}
	defer c.searchingState.Unlock()
	if time.Since(c.searchedState) < stateSearchPace {
		return
	}
	events, _ := c.chain.EventsThatCameWith(ctx, key.protocol.storeKey(key.kind, end, key.sequence)) // the index's failure is the one to report
	c.learn(packetsIn(events))
	c.searchedState = time.Now()
}
