package courier

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/changeover/internal/ibcclient"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

// forkWatcher holds the headers by which proofs were taken against the provider's own, while those proofs wait. It freezes a client
// that has been given another. The chain then discards whatever waits, and keeps its last good set.
type forkWatcher struct {
	follower
	sender *dutySender
	line   *line
	agreed map[comparison]time.Time // when each was last wanted
}

// A comparison is of one header, on the word of one pair of endpoints. What one pair says spares no other its look.
type comparison struct {
	chainEndpoint, providerEndpoint int
	client                          string
	height                          int64
}

func (w *forkWatcher) tend(ctx context.Context, plan followtypes.Following) error {
	client, err := w.chain.chain.Client(ctx, plan.Terms.ClientId)
	if err != nil {
		return err
	}
	if client.Frozen() {
		return knownRisk(clientRisk(client, time.Now(), nil))
	}
	maps.DeleteFunc(w.agreed, func(_ comparison, wanted time.Time) bool { return time.Since(wanted) > dismissAfter })
	c := comparison{client: client.ID}
	c.chainEndpoint, _ = w.chain.chain.Chosen(ctx)
	c.providerEndpoint, _ = w.provider.chain.Chosen(ctx)
	var failures error
	for _, c.height = range suspectHeights(plan, client) {
		if _, agreed := w.agreed[c]; !agreed {
			if frozen, err := w.compare(ctx, plan, c.height); frozen {
				return nil
			} else if errors.Is(err, ibcclient.ErrTooEarly) { // or the endpoint lags
				continue
			} else if err != nil {
				failures = errors.Join(failures, err)
				continue
			}
		}
		w.agreed[c] = time.Now()
	}
	return failures
}

// suspectHeights are those of all proofs that do not count yet, the set's first, and the client's newest.
func suspectHeights(plan followtypes.Following, client *ibcclient.Client) (heights []int64) {
	add := func(height uint64) {
		if height > 0 && !slices.Contains(heights, int64(height)) {
			heights = append(heights, int64(height))
		}
	}
	add(plan.Provider.Waiting.GetHeight())
	add(plan.Provider.Refused.GetHeight())
	for _, optIn := range plan.OptIns[:min(len(plan.OptIns), 3*followtypes.MaxMembers)] { // each is of one of three sets
		add(optIn.Waiting.GetHeight())
	}
	add(uint64(client.Height()))
	return heights
}

var errNotFrozen = errors.New("the client has taken a conflicting header, and is not said to be frozen")

// compare returns neither true nor an error if the header is the provider's.
func (w *forkWatcher) compare(ctx context.Context, plan followtypes.Following, height int64) (frozen bool, _ error) {
	updates, err := w.toChain(plan).Refute(ctx, height, int64(plan.Provider.Set.GetHeight()))
	if len(updates) == 0 {
		return false, err
	}
	for _, update := range updates {
		_, err := w.sender.Submit(ctx, update)
		client, unread := w.chain.chain.Client(ctx, plan.Terms.ClientId)
		frozen := unread == nil && client.Frozen()
		if frozen && err == nil {
			w.line.paid("reported a fork", "client", client.ID, "height", height)
		}
		if frozen || err != nil {
			return frozen, err
		}
	}
	return false, errNotFrozen
}
