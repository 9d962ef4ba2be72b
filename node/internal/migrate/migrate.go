// Package migrate brings a home that an earlier version wrote to the present format.
package migrate

import (
	"context"
	"fmt"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

// A step changes one thing in a home. It runs with the data locked and checked, before the application or CometBFT is built.
//
// It is run again after a kill, and after an older backup has been restored. So it must be safe to interrupt anywhere, must accept a home in
// which its subject is missing or is already new, and must have synced its work when it returns. It deletes nothing that cannot be had again.
type step struct {
	to   int // the format that needs it
	name string
	run  func(context.Context, *home.Home) error
}

// Run does nothing to a home that is in the present format.
func Run(ctx context.Context, h *home.Home) error { return run(ctx, h, steps) }

func run(ctx context.Context, h *home.Home, steps []step) error {
	from, err := h.Data.Format()
	if err != nil || from == datadir.CurrentFormat {
		return err
	}
	if err := h.Data.MarkFormat(from); err != nil {
		return err
	}
	for _, step := range steps {
		if step.to <= from {
			continue
		}
		h.Log.Debug("Migrating the home", "to_format", step.to, "step", step.name)
		if err := step.run(ctx, h); err != nil {
			return fmt.Errorf("migrate the home to format %d: %s: %w", step.to, step.name, err)
		}
	}
	h.Log.Info("The home is now in the present format", "format", datadir.CurrentFormat)
	return h.Data.MarkFormat(datadir.CurrentFormat)
}
