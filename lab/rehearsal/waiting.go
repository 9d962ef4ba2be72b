package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/layout"
)

// poll returns once done reports true or fails, or ctx ends.
func poll(ctx context.Context, every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := wait.For(ctx, every); err != nil {
			return err
		}
	}
}

// step gives one part of the set-up a deadline, so that a stuck run says so
// early, and shows the logs of the processes most likely to know why.
func (n *Network) step(ctx context.Context, what string, limit time.Duration, suspects []*layout.Process, do func(context.Context) error) error {
	n.steps.Store(what, nil)
	defer n.steps.Delete(what)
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
		if p.Host.Name == n.host.Name {
			err = fmt.Errorf("%w\n%s", err, n.processes.Tail(p.Name))
		} else {
			err = fmt.Errorf("%w\nsee %s in %s", err, p.Name, n.path("logs", p.Host.Name+tailsExtension))
		}
	}
	return fmt.Errorf("%s: %w", what, err)
}

// persist repeats a request for as long as faults, or a node that is catching
// up, keep it from a chain. A chain's refusal is an answer, and is returned.
func persist(ctx context.Context, request func() error) error {
	for {
		err := request()
		if _, refused := errors.AsType[*ibcclient.Refusal](err); refused || err == nil {
			return err
		}
		if wait.For(ctx, 250*time.Millisecond) != nil {
			return err
		}
	}
}
