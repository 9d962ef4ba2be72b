package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/ibcclient"
)

const (
	mostSought       = cachedEvents / 4 // of one kind on one lane
	searchesPerFetch = 200
	firstSearchPause = 250 * time.Millisecond
	lastSearchPause  = 10 * time.Second
)

// eventCache finds one chain's packet events for a route, and backs off from those that it cannot find so
// that they don't crowd out the rest.
type eventCache struct {
	*Memory
	chain *ibcclient.Chain

	beginning sync.Mutex
	walks     map[walker]*walk // the last of each

	searchingState sync.Mutex
	searchedState  time.Time
	sweep          sweep
}

func newEventCache(chain *ibcclient.Chain, options Options) *eventCache {
	return &eventCache{Memory: cmp.Or(options.Memories[chain.ID()], NewMemory()), chain: chain, walks: map[walker]*walk{}}
}

// fetch searches for the first few events that it lacks among sequences, and returns a way to look
// them all up. An error means that some are missing; the rest are usable all the same.
//
// An event counts only while it fits the state that this pass has read. One whose deadline or sender is false might
// otherwise never be tried, and so outlast the endpoint that made it up. Sends can also be rebuilt, if of is given.
func (c *eventCache) fetch(ctx context.Context, end ibcclient.ChannelEnd, keyOf func(uint64) eventKey, sequences []uint64, fits func(packet) bool, of *sends) (func(uint64) (packet, bool), error) {
	known := func(sequence uint64) (packet, bool) {
		entry := c.entry(keyOf(sequence))
		return entry.packet, entry.found && fits(entry.packet) && !time.Now().Before(entry.usableAt)
	}
	unfit := func(key eventKey) bool {
		entry := c.entry(key)
		return entry.found && !fits(entry.packet)
	}
	var missing []eventKey
	for _, sequence := range sequences[:min(len(sequences), mostSought)] {
		key := keyOf(sequence)
		if unfit(key) { // no failure, since the endpoint that is asked now may be the honest one
			c.update(key, func(e *cachedEvent) { e.packet, e.found = packet{}, false })
		}
		if c.wants(key) {
			missing = append(missing, key)
		}
	}
	if c.walking(ctx, hunt{missing, fits, of}) {
		return known, nil
	}

	c.longestDueFirst(missing)
	var firstFailure sync.Once
	var failure error
	// A node goes on with a search that we have given up on, so more of them would only swamp it.
	var swamped atomic.Bool
	c.searchEach(ctx, missing, searchesPerFetch, func(key eventKey) int {
		if swamped.Load() {
			return 0
		}
		found, err := c.search(ctx, key, end)
		if unfit(key) {
			c.doubt(key)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			swamped.Store(true)
		}
		if err != nil {
			firstFailure.Do(func() { failure = err })
		}
		return found
	})
	if slices.ContainsFunc(missing, unfit) {
		failure = cmp.Or(failure, errFalseEvent)
	}
	return known, failure
}

// searchEach makes at most so many searches, for those of the events that are still wanted. A search says how many events came with its answer.
func (c *eventCache) searchEach(ctx context.Context, keys []eventKey, most int, search func(eventKey) (found int)) {
	// One answer may hold the next hundred events, and searches made meanwhile would each fetch it again.
	for batched := true; batched && len(keys) > 0 && most > 0; keys = keys[1:] {
		if c.wants(keys[0]) {
			batched, most = search(keys[0]) > 1, most-1
		}
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key eventKey) bool { return !c.wants(key) })
	newFanOut(ctx, c.chain, parallelRequests).each(min(len(keys), most), func(i int) {
		if c.wants(keys[i]) {
			search(keys[i])
		}
	})
}

// longestDueFirst begins with those never sought, or a few thousand that are gone would take every search.
func (c *eventCache) longestDueFirst(keys []eventKey) {
	due := make(map[uint64]time.Time, len(keys))
	for _, key := range keys {
		due[key.sequence] = c.entry(key).retryAt
	}
	slices.SortStableFunc(keys, func(a, b eventKey) int { return due[a.sequence].Compare(due[b.sequence]) })
}

// wants reports whether an event is worth a search now.
func (c *eventCache) wants(key eventKey) bool {
	entry := c.entry(key)
	return !entry.found && !time.Now().Before(entry.retryAt)
}

// anyFailed reports whether one of these events has been sought in vain, or has made a message that failed.
func (c *eventCache) anyFailed(keyOf func(uint64) eventKey, sequences []uint64) bool {
	return slices.ContainsFunc(sequences[:min(len(sequences), mostSought)], func(sequence uint64) bool {
		entry := c.entry(keyOf(sequence))
		return entry.pause > 0 || entry.disgrace > 0
	})
}

// search also says how many events came with the answer.
func (c *eventCache) search(ctx context.Context, key eventKey, end ibcclient.ChannelEnd) (int, error) {
	ctx = c.inTurn(ctx, key)
	found, err := searchEvent(ctx, c.chain, key)
	if errors.Is(err, context.DeadlineExceeded) { // it has waited for longer than an index lags
		c.update(key, func(e *cachedEvent) { e.pause = max(e.pause, indexLag) })
	}
	if c.learn(found, key); err != nil {
		c.searchState(ctx, key, end)
	}
	entry := c.entry(key)
	if entry.found {
		return len(found), nil
	}
	pause := min(max(2*entry.pause, firstSearchPause), lastSearchPause)
	c.update(key, func(e *cachedEvent) { e.pause, e.retryAt = pause, time.Now().Add(pause) })
	if pause == firstSearchPause {
		return 0, nil // an index trails its chain by a moment, so one miss is no failure
	}
	return 0, err
}

// inTurn has an event that has failed sought of one endpoint after another, whichever is preferred just then.
func (c *eventCache) inTurn(ctx context.Context, key eventKey) context.Context {
	entry, endpoints := c.entry(key), slices.Sorted(slices.Values(c.chain.Prompt()))
	if _, chosen := c.chain.Chosen(ctx); chosen || entry.disgrace == 0 || len(endpoints) == 0 {
		return ctx
	}
	c.update(key, func(e *cachedEvent) { e.searches++ })
	return c.chain.Only(ctx, endpoints[entry.searches%len(endpoints)])
}
