package feed

import (
	"context"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/libs/pubsub"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"
)

// A Subscription is read by one goroutine. It never skips an event: once it has ended, it gives no more.
type Subscription struct {
	query *query.Query
	kind  string // the only tm.event that it can match, or none
	// equalities are its conditions that need only a look at one attribute. CometBFT copies all of an event's for each match.
	equalities []equality
	mostBytes  int

	open context.Context
	end  context.CancelCauseFunc
	news chan struct{}

	mu            sync.Mutex
	queue         []batch
	passed        int // of the first batch's events
	events, bytes int
}

type equality struct{ tag, value string }

type batch struct {
	events []*Event
	bytes  int
	values *sync.Map // by tag, a function that returns all that its events have
}

// has spares each of a crowd of wallets a look at every transaction of a block, though none is theirs.
func (b batch) has(c equality) bool {
	values, known := b.values.Load(c.tag)
	if !known {
		values, _ = b.values.LoadOrStore(c.tag, sync.OnceValue(func() map[string]bool {
			all := map[string]bool{}
			for _, event := range b.events {
				for _, value := range event.Attributes()[c.tag] {
					all[value] = true
				}
			}
			return all
		}))
	}
	return values.(func() map[string]bool)()[c.value]
}

func newSubscription(wanted *query.Query, mostBytes int) *Subscription {
	s := &Subscription{query: wanted, mostBytes: mostBytes, news: make(chan struct{}, 1)}
	s.open, s.end = context.WithCancelCause(context.Background())
	for _, c := range wanted.Syntax() {
		if c.Op == syntax.TEq && c.Arg.Type == syntax.TString && c.Arg.Value() != "" {
			if s.equalities = append(s.equalities, equality{c.Tag, c.Arg.Value()}); c.Tag == cmttypes.EventTypeKey {
				s.kind = c.Arg.Value()
			}
		}
	}
	return s
}

func (s *Subscription) isLike(other *Subscription) bool {
	return s.query.String() == other.query.String()
}

func (s *Subscription) add(next batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes > s.mostBytes {
		s.end(pubsub.ErrOutOfCapacity)
	}
	if s.Err() != nil {
		s.queue = nil
		return
	}
	s.queue, s.events, s.bytes = append(s.queue, next), s.events+len(next.events), s.bytes+next.bytes
	select {
	case s.news <- struct{}{}:
	default:
	}
}

// Await returns nil once there is an event to look at, or else why the subscription has ended.
func (s *Subscription) Await() error {
	for s.Behind() == 0 && s.Err() == nil {
		select {
		case <-s.news:
		case <-s.open.Done():
		}
	}
	return s.Err()
}

// Behind is how many events it has yet to look at.
func (s *Subscription) Behind() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.events
}

// Next looks at one event, and returns that if it matches, or else passes over a batch in which none can. looked is false if there was none.
func (s *Subscription) Next() (match *Event, looked bool) {
	first, at := s.first()
	if first.events == nil {
		return nil, false
	}
	if at == 0 && len(first.events) > 1 && slices.ContainsFunc(s.equalities, func(c equality) bool { return !first.has(c) }) {
		s.pass(len(first.events))
		return nil, true
	}
	if s.pass(1); s.matches(first.events[at].Attributes()) {
		return first.events[at], true
	}
	return nil, true
}

func (s *Subscription) first() (_ batch, passed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return batch{}, 0
	}
	return s.queue[0], s.passed
}

func (s *Subscription) pass(events int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.events, s.passed = s.events-events, s.passed+events; len(s.queue) > 0 && s.passed == len(s.queue[0].events) {
		s.bytes, s.passed = s.bytes-s.queue[0].bytes, 0
		s.queue[0], s.queue = batch{}, s.queue[1:]
	}
}

func (s *Subscription) matches(attributes map[string][]string) bool {
	for _, c := range s.equalities {
		if !slices.Contains(attributes[c.tag], c.value) {
			return false
		}
	}
	if len(s.equalities) == len(s.query.Syntax()) {
		return true
	}
	matches, _ := s.query.Matches(attributes) // it reports no error
	return matches
}

// End does nothing if it has ended already.
func (s *Subscription) End(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(cause)
	s.queue = nil
}

// Context ends with the subscription.
func (s *Subscription) Context() context.Context { return s.open }

// Err is why it has ended, or nil.
func (s *Subscription) Err() error { return context.Cause(s.open) }
