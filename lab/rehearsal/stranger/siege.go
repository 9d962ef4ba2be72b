package stranger

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// trial is how long an attack runs before the next is added. If the node hangs up in that time, it gets the blame.
	trial = 150 * time.Millisecond
	// briefLife is how long a brief connection lasts if the node puts up with it.
	briefLife = time.Second
)

// A siege is a stranger's attacks on one node as its peer. Some bite only if they last, and others make the node hang
// up. So the stranger keeps one lasting connection for all that this node puts up with, and makes the rest in turn,
// on brief ones. It learns which are which, so that mending one weakness does not blunt the attacks on another.
type siege struct {
	*campaign
	node    Node
	attacks []*attack

	mu     sync.Mutex
	blamed map[*attack]bool
}

func newSiege(c *campaign, node Node, attacks []*attack) *siege {
	rand.Shuffle(len(attacks), func(i, j int) { attacks[i], attacks[j] = attacks[j], attacks[i] })
	return &siege{campaign: c, node: node, attacks: attacks, blamed: map[*attack]bool{}}
}

func (s *siege) run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { every(ctx, redialPause, func() { s.stay(ctx) }) })
	var pause time.Duration // none in the first round, so that a short attack has some of everything
	every(ctx, redialPause, func() {
		for _, a := range s.attacks {
			for s.isBrief(a) && wait.Sleep(ctx, pause) && !s.hitAndRun(ctx, a) {
				wait.Sleep(ctx, redialPause)
			}
		}
		pause = s.volume.spaced(s.volume.briefPause)
	})
	both.Wait()
}

// stay holds one lasting connection until the node drops it.
func (s *siege) stay(ctx context.Context) {
	c, err := s.connect(ctx, s.node, slices.Clone)
	if err != nil {
		return
	}
	begun := map[*attack]bool{}
	every(c.ctx, time.Second, func() { // some may since have been cleared of blame
		for _, a := range s.attacks {
			if !begun[a] && !s.isBrief(a) && c.ctx.Err() == nil {
				begun[a] = true
				go s.raid(s.node, c, a)
				s.blame(a, !wait.Sleep(c.ctx, trial))
			}
		}
	})
}

// hitAndRun reports whether the node let it try.
func (s *siege) hitAndRun(ctx context.Context, a *attack) bool {
	c, err := s.connect(ctx, s.node, slices.Clone)
	if err != nil {
		return false
	}
	defer c.hangUp()
	go s.raid(s.node, c, a)
	for lives := 1; wait.Sleep(c.ctx, briefLife) && !c.reached.Load() && lives < 5; lives++ {
		continue // a busy node may not have read it yet
	}
	s.blame(a, c.dropped())
	return true
}

func (s *siege) isBrief(a *attack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return a.brief || s.blamed[a]
}

func (s *siege) blame(a *attack, dropped bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blamed[a] = dropped
}
