package load

import (
	"context"
	"errors"
)

// Run runs until ctx ends.
func Run(context.Context, Config) error { return errors.ErrUnsupported }
