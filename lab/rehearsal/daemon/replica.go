package daemon

import (
	"context"
	"fmt"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/operator/served"
)

// A Replica runs a team's application for the audit, which replays the chain's blocks on it.
type Replica struct {
	ctx    context.Context
	binary program
	forked string // the state to start from, if there is one
	app    *served.App
}

// NewReplica is for the run in out. If that was of a team's own daemon, it refuses any other binary.
func NewReplica(ctx context.Context, path, out string, manifest *record.Manifest) (*Replica, error) {
	b, err := findProgram(path, out)
	if err != nil {
		return nil, err
	}
	if manifest.Daemon != nil && b.sha256 != manifest.Daemon.SHA256 {
		b.close()
		return nil, fmt.Errorf("--daemon: %s is not the binary that was rehearsed, whose SHA-256 is %s", path, manifest.Daemon.SHA256)
	}
	r := &Replica{ctx: ctx, binary: b}
	if manifest.Daemon != nil && manifest.Daemon.ForkOf != "" {
		r.forked = filepath.Join(out, forkFolder)
	}
	return r, nil
}

// Start returns the application as it was before the chain's first block.
func (r *Replica) Start(chainID string) (abci.Application, error) {
	_, config, err := r.binary.describe(r.ctx)
	if err != nil {
		return nil, err
	}
	home, err := r.binary.newHome()
	if err == nil && r.forked != "" {
		err = fork.Clone(r.forked, home.dir)
	}
	if err == nil {
		r.app, err = home.serve(r.ctx, chainID, config)
	}
	return r.app, err
}

// Close leaves no process or file behind.
func (r *Replica) Close() {
	if r.app != nil {
		r.app.Close()
	}
	r.binary.close()
}
