package catchup

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/lastblock"
)

// Block sync commits a block as soon as it has another that carries its commit, and checks nothing else of that other.
// During the hold on a set's last block, anyone can make one up around the precommits that the nodes pass on.
// So a block is kept from block sync until the chain is proven to have reached it, or the one before is known not to be a last block.

const (
	// maxEarly is as many blocks as block sync asks of one peer at a time.
	maxEarly = 20
	// Beyond what is proven, blocks are let through one at a time, and each may wait this long.
	earlyPoll = 2 * time.Millisecond
)

// outlook is what the node's state says of its next block.
type outlook struct {
	next int64
	last bool // it is a set's last
}

func outlookOf(state comet.State) outlook {
	return outlook{max(state.LastBlockHeight+1, state.InitialHeight), lastblock.IsHeld(state.Validators, state.NextValidators)}
}

// ceiling is the highest block that block sync may be given.
func (r *Reactor) ceiling() int64 {
	known := r.outlook.next
	if !r.outlook.last {
		known++
	}
	return max(known, r.height()+1, r.proven)
}

// takeBlock gives block sync a block that it may have asked for, or keeps it for later.
func (r *Reactor) takeBlock(e p2p.Envelope, height int64) {
	r.answering.Lock()
	defer r.answering.Unlock()
	if r.noteAnswer(e, height) {
		r.BlockSyncReactor.Receive(e)
	}
}

// noteAnswer reports whether block sync is to have a block now.
func (r *Reactor) noteAnswer(e p2p.Envelope, height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch state := r.peers[e.Src]; {
	case state == nil || state.told == (Report{}):
	case height <= r.ceiling():
		r.answers.add(height, e.Src.ID(), r.height())
		return true
	case len(state.early) < maxEarly:
		state.early[height] = e
		wait.Ring(r.cameEarly)
	}
	return false
}

// releaseEarlyBlocks lasts until ctx ends.
func (r *Reactor) releaseEarlyBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.cameEarly:
		}
		for more := true; more; more = more && wait.Sleep(ctx, earlyPoll) {
			r.lookAhead()
			var due []earlyBlock
			due, more = r.dueBlocks()
			for _, block := range due {
				r.takeBlock(block.Envelope, block.height)
			}
		}
	}
}

// lookAhead reads the state once for each block. Only its own goroutine writes the outlook.
func (r *Reactor) lookAhead() {
	if r.outlook.next > r.height() {
		return
	}
	if state, err := r.states.Load(); err == nil && !state.IsEmpty() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.outlook = outlookOf(state)
	}
}

type earlyBlock struct {
	p2p.Envelope
	height int64
}

// dueBlocks gives up those that the ceiling has risen to, and reports whether any are left.
func (r *Reactor) dueBlocks() (due []earlyBlock, left bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ceiling := r.ceiling()
	for _, state := range r.peers {
		for height, e := range state.early {
			if height <= ceiling {
				due = append(due, earlyBlock{e, height})
				delete(state.early, height)
			}
		}
		left = left || len(state.early) > 0
	}
	return due, left
}

func (r *Reactor) forgetEarlyBlocks() {
	for _, state := range r.peers {
		clear(state.early)
	}
}
