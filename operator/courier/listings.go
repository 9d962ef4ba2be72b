package courier

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

const (
	rereadFolders = 2 * time.Second
	rereadServers = time.Minute
)

// listingShelf has the listings that validators have published. Where one came from does not matter: only its tag on the provider makes it count.
type listingShelf struct {
	places  []string
	chainID string
	line    *line

	mu       sync.Mutex
	byPlace  []map[string]*types.Listing // by tag
	failures []error
}

func newListingShelf(places []string, chainID string, line *line) *listingShelf {
	return &listingShelf{places: places, chainID: chainID, line: line, byPlace: make([]map[string]*types.Listing, len(places)), failures: make([]error, len(places))}
}

// run reads each place apart, so that a slow server holds up no other.
func (s *listingShelf) run(ctx context.Context) {
	var reading sync.WaitGroup
	for i, place := range s.places {
		every := rereadFolders
		if strings.Contains(place, "://") {
			every = rereadServers
		}
		reading.Go(func() {
			for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = every {
				s.read(ctx, i)
			}
		})
	}
	reading.Wait()
}

func (s *listingShelf) read(ctx context.Context, place int) {
	found, err := roster.Published(ctx, s.places[place], s.chainID)
	if ctx.Err() != nil {
		return
	}
	byTag := map[string]*types.Listing{}
	for _, published := range found {
		byTag[published.Message().Tag()] = published.Message()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byPlace[place], s.failures[place] = byTag, err
	var risk Risk
	if err := errors.Join(s.failures...); err != nil {
		risk = Risk{BadListing, err.Error()}
	}
	s.line.report(risk)
}

// find returns nil if no listing has the tag.
func (s *listingShelf) find(tag string) *types.Listing {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, byTag := range s.byPlace {
		if found := byTag[tag]; found != nil {
			return found
		}
	}
	return nil
}
