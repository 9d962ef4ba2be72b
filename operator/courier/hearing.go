package courier

import (
	"context"
	"slices"
	"sync"
	"time"
)

// hearing is what one endpoint of the host says in place of a survey, for a turn at the last resort. A survey may be
// a liar's, which could have an honest pair pay by putting the clock forward, or a stranger's client first.
type hearing struct {
	clock time.Duration
	place int
}

// listing is the clients that a pair of endpoints has named. It serves all of a link's, since it takes several queries for each.
type listing struct {
	mu   sync.Mutex
	ids  []string
	made time.Time
}

func (k *clientUpdater) now() time.Time {
	if k.heard != nil {
		return time.Now().Add(k.heard.clock)
	}
	return time.Now().Add(time.Duration(k.clock.Load()))
}

// place is the client's among the live ones, oldest first.
func (k *clientUpdater) place() int {
	if k.heard != nil {
		return k.heard.place
	}
	listed, _ := k.places.Load(k.id)
	place, _ := listed.(int)
	return place
}

// placeHeard is the client's place on the word of the context's pair. One that it does not list comes last.
func (k *clientUpdater) placeHeard(ctx context.Context) int {
	entry, _ := k.listings.LoadOrStore(k.lastResort.budgetOf(ctx), new(listing))
	l := entry.(*listing)
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.made) > surveyEvery || len(l.ids) == 0 && time.Since(l.made) > troubledPace {
		ctx, cancel := context.WithTimeout(ctx, surveyEvery)
		defer cancel()
		l.ids, _ = k.host.clientsOf(ctx, k.feed.chain) // the beginning of the list will do
		l.made = time.Now()
	}
	if place := slices.Index(l.ids, k.id); place >= 0 {
		return place
	}
	return mostKept
}
