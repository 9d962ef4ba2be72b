// Package recovery is what a node does when it cannot go on: its data is damaged, it has been left
// behind, or its disk is full.
//
// There is one way to recover. The process replaces itself with a fresh copy, which checks its data and
// joins again if it must. That is no more than a crash, which every part must survive anyway.
package recovery

import (
	"fmt"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/subprocess"
)

// Recovery is safe for concurrent use.
type Recovery struct {
	config   *cmtconfig.Config
	log      log.Logger
	data     *datadir.Data
	restarts chan string
	quits    chan error
}

// New also returns the node's data, which reports any damage to the Recovery.
func New(config *cmtconfig.Config, logger log.Logger) (*Recovery, *datadir.Data) {
	r := &Recovery{config: config, log: logger, restarts: make(chan string, 1), quits: make(chan error, 1)}
	r.data = datadir.InHome(config, r.OnDamage)
	r.data.OnFailure(r.onFailure)
	return r, r.data
}

// Restart asks for a fresh process.
func (r *Recovery) Restart(reason string) {
	select {
	case r.restarts <- reason:
	default:
	}
}

// Restarts gives the first reason to call [ReplaceProcess].
func (r *Recovery) Restarts() <-chan string { return r.restarts }

func (r *Recovery) quit(reason error) {
	select {
	case r.quits <- reason:
	default:
	}
}

// Quits gives the first reason for the process to end at once, as in a crash, from which every database recovers.
func (r *Recovery) Quits() <-chan error { return r.quits }

// ReplaceProcess runs the same command line again under the same process id,
// so that whoever supervises the node need not know. It returns only on failure.
func ReplaceProcess() error {
	return fmt.Errorf("the node must be restarted, and could not do that itself: %w", subprocess.Replace())
}
