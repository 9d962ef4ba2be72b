// Package waiting has the two ways in which a rehearsal waits for a network under faults.
package waiting

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// Poll returns once done reports true or fails, or ctx ends.
func Poll(ctx context.Context, every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := wait.For(ctx, every); err != nil {
			return err
		}
	}
}

// Persist repeats a request for as long as faults, or a node that is catching
// up, keep it from a chain. A chain's refusal is an answer, and is returned.
func Persist(ctx context.Context, request func() error) error {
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
