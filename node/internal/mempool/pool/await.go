package pool

import (
	"context"
	"errors"
)

// ErrDropped means that a transaction left the pool after it had been passed on, and that no block has run it.
var ErrDropped = errors.New("this node has dropped the transaction, which a block made invalid while it waited. " +
	"It may still take effect, or a copy of it may have under another hash: look at the account before paying again")

// AwaitBlock returns nil once a block has run a transaction, so that its result is final and its sequence used.
// Nothing less is worth a yes: a peer's word cannot be checked, and any proposer can void what only waits.
// Otherwise it returns ErrDropped, or the error of ctx.
func (p *Pool) AwaitBlock(ctx context.Context, id ID) error {
	if left := p.watch(id); left != nil {
		select {
		case <-left:
		case <-ctx.Done():
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.included.Has(id):
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return ErrDropped
	}
}

// watch returns a channel that is closed when a transaction no longer waits here, or nil if it does not now.
func (p *Pool) watch(id ID) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.queue.byID[id]
	if e == nil {
		return nil
	}
	if e.left == nil {
		e.left = make(chan struct{})
	}
	return e.left
}
