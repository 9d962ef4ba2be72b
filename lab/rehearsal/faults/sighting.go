package faults

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/lab/rehearsal/scenario"
)

// Facts are what the hosts agree on: of the values stated for a key, the first stands.
type Facts interface {
	State(ctx context.Context, key string, value any) error
	Await(ctx context.Context, key string, into any) error
}

// A sighting is a fault's group as it stood when some host first saw the fault's
// trigger. Powers churn and proposers turn, so hosts that each went by their own
// view would draw different victims from the same seed.
type sighting struct {
	At       time.Time
	Members  []sighted
	Total    int64
	Proposer string
}

type sighted struct {
	Name  string
	Power int64
	Held  bool
}

func sightingKey(fault int) string { return fmt.Sprint("sighting/", fault) }

func (s sighting) field() field {
	from := field{total: s.Total, proposer: s.Proposer}
	for _, m := range s.Members {
		from.candidates = append(from.candidates, candidate{name: m.Name, power: m.Power, held: m.Held})
	}
	return from
}

// sees reports whether this host has itself seen a trigger. Those that go by the clock
// it leaves to the first host: no host is earlier, and its own view may be stale.
func (e *Engine) sees(f scenario.Fault) bool {
	t := f.At
	byTheClock := t.Delay > 0 || t.Event == scenario.Start && t.Blocks == 0
	return (e.First || !byTheClock) && e.lookout.due(f.Leg, t)
}

// tell states what this host sees. It fails only if ctx ends.
func (e *Engine) tell(ctx context.Context, i int) {
	s := sighting{At: time.Now()}
	if f := e.Faults[i]; f.Do != scenario.Cancel {
		from := e.lookout.field(ctx, f, e.Layout.Draws(fmt.Sprint("informant/", i)))
		s.Total, s.Proposer = from.total, from.proposer
		for _, c := range from.candidates {
			s.Members = append(s.Members, sighted{c.name, c.power, e.held(c.name)})
		}
	}
	_ = e.Facts.State(ctx, sightingKey(i), s)
}

// hear passes on a fault's sighting, whichever host made it.
func (e *Engine) hear(ctx context.Context, i int, heard chan<- sighting) {
	var s sighting
	if e.Facts.Await(ctx, sightingKey(i), &s) == nil {
		heard <- s
		e.lookout.update(func() {})
	}
}
