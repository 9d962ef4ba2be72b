// Package jobs runs work beside a rehearsal's main line, and ends the run when any of it fails.
package jobs

import (
	"context"
	"errors"
	"sync"
)

// ErrOver is the cause with which a run ends if nothing went wrong.
var ErrOver = errors.New("the rehearsal is over")

// A Group is the life of a run on one machine, and the jobs that share it.
type Group struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup
}

// New makes a group that lives no longer than ctx.
func New(ctx context.Context) *Group {
	g := &Group{}
	g.ctx, g.end = context.WithCancelCause(ctx)
	return g
}

// Context ends, with a cause, when the run cannot go on.
func (g *Group) Context() context.Context { return g.ctx }

// End ends the run. The first cause is kept.
func (g *Group) End(cause error) { g.end(cause) }

// Go starts a job. Its failure ends the run, unless ctx had ended first.
func (g *Group) Go(ctx context.Context, job func(context.Context) error) {
	g.running.Go(func() {
		if err := job(ctx); err != nil && ctx.Err() == nil {
			g.end(err)
		}
	})
}

// Wait returns when every job has.
func (g *Group) Wait() { g.running.Wait() }
