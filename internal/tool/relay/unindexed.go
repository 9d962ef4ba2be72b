package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	// indexLag is more than an index trails its chain by. A search that has backed off this far will not succeed.
	indexLag = 2 * time.Second
	// stateSearchPace bounds what is spent on packets whose blocks are gone, of which a chain may have thousands.
	stateSearchPace = time.Second

	sweepStep       = 200 // blocks
	sweepFailures   = 5   // at one height show that no endpoint has older results
	sweepAgainAfter = 10 * time.Minute
)

// searchState is for an event that the index lacks. A stock node indexes a block after it has committed
// it, and if it is killed in between, it never does. Every packet of that block would be stuck for good.
func (c *eventCache) searchState(ctx context.Context, key eventKey, end ibcclient.ChannelEnd) {
	entry := c.entry(key)
	if endpoint, chosen := c.chain.Chosen(ctx); chosen && entry.disgrace > 0 {
		// An event that has failed may never back off as far as indexLag: the next turn can bring the forgery again.
		// Nor can it wait for the pace, or share the sweep with a liar.
		c.followTrail(ctx, key, end, endpoint)
		return
	}
	if entry.pause < indexLag || !c.searchingState.TryLock() {
		return
	}
	defer c.searchingState.Unlock()
	if time.Since(c.searchedState) < stateSearchPace {
		return
	}
	if height, found := c.learnFromState(ctx, key, end); !found && height > 0 {
		c.sweepBelow(ctx, height)
	}
	c.searchedState = time.Now()
}

// learnFromState reads the events of the oldest block whose state has the event's commitment. The height is 0 if there is none.
func (c *eventCache) learnFromState(ctx context.Context, key eventKey, end ibcclient.ChannelEnd) (height int64, found bool) {
	events, height, _ := c.chain.EventsThatCameWith(ctx, key.protocol.storeKey(key.kind, end, key.sequence)) // the index's failure is the one to report
	packets := packetsIn(events)
	c.learn(packets, key)
	_, found = packets[key]
	return height, found
}

// followTrail seeks one event of one endpoint alone: in its state, and then in its older results, from where its last turn left off.
func (c *eventCache) followTrail(ctx context.Context, key eventKey, end ibcclient.ChannelEnd, endpoint int) {
	next := c.entry(key).trail[endpoint]
	if next <= 0 {
		oldestState, found := c.learnFromState(ctx, key, end)
		if next = oldestState; found || next <= 0 { // that block again, since it may not have been read
			return
		}
	}
	failures := 0 // in a row. The index's is the one to report.
	for began, last := time.Now(), max(next-sweepStep, 0); next > last && time.Since(began) < stateSearchPace; next-- {
		events, err := c.chain.EventsAt(ctx, next)
		if err == nil {
			failures = 0
		} else if failures++; failures == sweepFailures { // it has none older, so it begins again for those that it passed over
			next = 0
			break
		}
		if event, found := packetsIn(events)[key]; found {
			c.learn(map[eventKey]packet{key: event}, key)
			break
		}
	}
	c.update(key, func(e *cachedEvent) {
		trail := map[int]int64{}
		maps.Copy(trail, e.trail)
		trail[endpoint], e.trail = next, trail
	})
}

// sweep is a reading of blocks' results, from the oldest state backwards. One serves all the events that are missing.
type sweep struct {
	next     int64 // the height to read
	moved    time.Time
	failures int // in a row
}

// sweepBelow takes the sweep a little further. Once it has stood still for long, at the oldest block or for want of need, it begins again.
func (c *eventCache) sweepBelow(ctx context.Context, oldestState int64) {
	s := &c.sweep
	if time.Since(s.moved) > sweepAgainAfter {
		*s = sweep{next: oldestState - 1, moved: time.Now()}
	}
	for began, last := time.Now(), max(s.next-sweepStep, 0); s.next > last && s.failures < sweepFailures && time.Since(began) < stateSearchPace; s.next-- {
		events, err := c.chain.EventsAt(ctx, s.next)
		if err != nil {
			s.failures++
			return
		}
		s.moved, s.failures = time.Now(), 0
		found := packetsIn(events)
		maps.DeleteFunc(found, func(key eventKey, _ packet) bool { return c.entry(key).pause == 0 }) // the rest were settled long ago
		c.learn(found, slices.Collect(maps.Keys(found))...)
	}
}
