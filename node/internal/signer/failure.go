package signer

import (
	"errors"
	"fmt"

	"example.org/changeover/internal/nodestatus"
)

// A failure is that of the signer, or of the disk, to give a vote that the policy allowed.
type failure struct {
	height int64
	err    error
}

// inability says why a key that may sign cannot, or nil. A failure lapses as blocks come, since
// a key that has lost its seat is asked for no more votes, and gets it back only by a heartbeat.
func (g *Guard) inability() error {
	switch {
	case errors.Is(g.backupErr, errStaleBackup):
		return fmt.Errorf("%w: %w", nodestatus.ErrCannotSign, g.backupErr)
	case g.failure.err != nil && g.view.Height <= g.failure.height+recentHeights:
		return fmt.Errorf("%w: %w", nodestatus.ErrCannotSign, g.failure.err)
	}
	return nil
}

// retryBackup finds that the disk has been mended, though no vote is asked for.
func (g *Guard) retryBackup() {
	if errors.Is(g.backupErr, errStaleBackup) && g.policy.age%retryTicks == 0 {
		g.backupErr = g.signStateBackup.keep(g.last)
	}
}
