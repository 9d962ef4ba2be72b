// Package steps keeps the set-up of a network from hanging in silence.
package steps

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
)

// Steps are the parts of the set-up that are under way.
type Steps struct {
	*site.Site
	logTail  func(*layout.Process) string
	underWay sync.Map
}

// New is given what reads the end of the log of one of this host's processes.
func New(at *site.Site, logTail func(*layout.Process) string) *Steps {
	return &Steps{Site: at, logTail: logTail}
}

// UnderWay describes the steps that have begun, and not ended.
func (s *Steps) UnderWay() (steps []string) {
	for what := range s.underWay.Range {
		steps = append(steps, fmt.Sprint(what))
	}
	return steps
}

// Limit is for a step of the set-up, which takes some fifteen blocks at most.
func (s *Steps) Limit() time.Duration { return 3*time.Minute + 40*s.Scenario.Chain.BlockTime }

// GenesisLimit allows for a node on the stock store.
func (s *Steps) GenesisLimit() time.Duration {
	const generatedBytesPerSecond = 500_000
	return s.Limit() + time.Duration(s.Scenario.Chain.StateBytes/generatedBytesPerSecond)*time.Second
}

// Do gives one part of the set-up a deadline, so that a stuck run says so
// early, and shows the logs of the processes most likely to know why.
func (s *Steps) Do(ctx context.Context, what string, limit time.Duration, suspects []*layout.Process, do func(context.Context) error) error {
	s.underWay.Store(what, nil)
	defer s.underWay.Delete(what)
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := do(limited)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case limited.Err() != nil:
		err = fmt.Errorf("not done after %s: %w", limit, err)
	}
	for _, p := range suspects {
		if p.Host.Name == s.Host.Name {
			err = fmt.Errorf("%w\n%s", err, s.logTail(p))
		} else {
			err = fmt.Errorf("%w\nsee %s in %s", err, p.Name, s.Path("logs", p.Host.Name+site.TailsExtension))
		}
	}
	return fmt.Errorf("%s: %w", what, err)
}
