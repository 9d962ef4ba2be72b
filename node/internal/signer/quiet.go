package signer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/libs/log"
)

// A caution is a signature that is withheld while the guard is in doubt, as it is for a moment at most starts. The guard logs that itself.
type caution struct{ error }

func (c caution) Unwrap() error { return c.error }

func (g *Guard) withheld(reason error) error {
	err := fmt.Errorf("%w: %w", errWithheld, reason)
	if g.policy.standing == doubting || g.policy.stopped || errors.Is(reason, errNoLease) {
		return caution{err}
	}
	return err
}

// Quiet returns a logger for CometBFT, which would report each caution as a failure.
func Quiet(logger log.Logger) log.Logger { return quiet{logger} }

type quiet struct{ log.Logger }

func (q quiet) With(keyvals ...any) log.Logger { return quiet{q.Logger.With(keyvals...)} }

func (q quiet) Error(message string, keyvals ...any) {
	if slices.ContainsFunc(keyvals, func(value any) bool {
		err, _ := value.(error)
		return errors.As(err, &caution{})
	}) {
		q.Info("the signing guard withheld a signature", keyvals...)
	} else {
		q.Logger.Error(message, keyvals...)
	}
}
