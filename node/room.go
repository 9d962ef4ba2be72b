package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"changeover/internal/volume"
	"changeover/internal/wait"
)

// leastRoom is a few full blocks' worth. With less, a write is about to fail.
const leastRoom = 16 << 20

// ErrDiskFull begins the last words of a node that has run out of room.
var ErrDiskFull = errors.New("the disk is full")

func (n *node) diskFull(sign string) error {
	return fmt.Errorf("%w (%s): make room for %s, and start the node again", ErrDiskFull, sign, n.data.Path())
}

// checkRoom fails if the disk is as good as full. One that cannot be measured gets the benefit of the doubt.
func (n *node) checkRoom() error {
	if free, err := volume.Free(n.data.Path()); err == nil && free < leastRoom {
		return n.diskFull(fmt.Sprintf("%d MB are free, and the node needs %d", free>>20, leastRoom>>20))
	}
	return nil
}

// watchRoom ends the process when the disk fills, whatever the node is doing.
func (n *node) watchRoom(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		if err := n.checkRoom(); err != nil {
			n.quit(err)
		}
	}
}

// consensusFailed ends the process if a write was refused for want of room: the disk may have filled
// only for a moment, or a quota been met. After other failures, such as the halt for an upgrade, the
// node stays up as a stock one does.
func (n *node) consensusFailed(cause string) {
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		if strings.Contains(cause, full.Error()) {
			n.quit(n.diskFull(cause))
		}
	}
}

// failureLog overhears why consensus has stopped. CometBFT recovers from the panic, and tells only its log.
type failureLog struct {
	cmtlog.Logger
	failed func(cause string)
}

func (l failureLog) With(pairs ...any) cmtlog.Logger {
	return failureLog{l.Logger.With(pairs...), l.failed}
}

func (l failureLog) Error(message string, pairs ...any) {
	l.Logger.Error(message, pairs...)
	if strings.HasPrefix(message, "CONSENSUS FAILURE") && len(pairs) >= 2 {
		l.failed(fmt.Sprint(pairs[1]))
	}
}
