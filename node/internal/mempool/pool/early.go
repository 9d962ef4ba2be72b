package pool

import (
	"context"
	"errors"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/typed"
)

// admitInOrder waits for a transaction's predecessors, if they are missing.
func (p *Pool) admitInOrder(ctx context.Context, offer mempool.Offer) error {
	asked, from := offer.Since, fromClient
	if offer.Leftover {
		from = fromNode
	}
	for {
		v := p.view.Load()
		waited, err := p.admitInTurn(ctx, offer, from)
		if err == nil {
			return nil
		} else if waited { // and its predecessor may be in line still, here or elsewhere, so the blocks so far say nothing of its sequence
			asked = time.Now()
		}
		g, early := errors.AsType[gap](err)
		if !early || time.Since(offer.Since) >= mempool.LongestWait && p.isNever(g, v, asked) {
			return err
		}
		if !offer.Patient || p.hasPredecessor(offer.Rest, g.claimed) {
			return mempool.ErrAhead
		}
		withdraw, began := p.follow(g), time.Now()
		if offer.StepAside != nil {
			offer.StepAside()
		}
		came := p.awaitTurn(ctx, g.claimed, offer.Since)
		if offer.Place.Early += time.Since(began); withdraw() {
			return nil
		} else if !came && (ctx.Err() != nil || !p.isNever(g, p.view.Load(), asked)) {
			return mempool.ErrAhead
		}
		if from == fromClient {
			from = afterGap
		}
	}
}

// hasPredecessor reports whether the rest of a batch has a transaction that must come before a claim. No wait would bring that one.
func (p *Pool) hasPredecessor(rest cmttypes.Txs, of claim) bool {
	precedes := func(c claim) bool { return c.account == of.account && c.sequence < of.sequence }
	return slices.ContainsFunc(rest, func(tx cmttypes.Tx) bool { return slices.ContainsFunc(p.claimsAtAGlance(tx), precedes) })
}

func (p *Pool) claimsAtAGlance(tx []byte) []claim {
	if plain, ok := typed.Parse(tx); ok {
		return []claim{{string(plain.Signer[:]), plain.Sequence}}
	}
	return p.ledger.claimsIn(tx)
}

// isNever reports whether a view shows that a missing predecessor is not merely late, so that a refusal may name the sequence.
func (p *Pool) isNever(g gap, v *view, asked time.Time) bool {
	return v != nil && v.wellAfter(asked) && !p.mayBeHeldUp(g)
}

// wellAfter reports whether a view's block came gapWait after a moment, and was not made before it:
// to a node that was cut off, old blocks come late.
func (v *view) wellAfter(asked time.Time) bool {
	return v.since.Sub(asked) > gapWait && v.ctx.BlockTime().After(asked)
}

// mayBeHeldUp reports whether overload could explain a missing predecessor: the peers have yet to bring it, or it waits for room or for its check.
func (p *Pool) mayBeHeldUp(g gap) bool {
	_, halfFull := p.fullness()
	return p.peers.backlogged() || g.class == payments && (halfFull || p.lag.isWorkingOff())
}

// awaitTurn reports whether a claim's turn came in time.
func (p *Pool) awaitTurn(ctx context.Context, c claim, came time.Time) bool {
	bell := make(chan struct{}, 1)
	p.mu.Lock()
	p.early[c] = append(p.early[c], bell)
	p.mu.Unlock()
	defer p.stopWaiting(c, bell)
	timer := time.NewTimer(overtaken)
	defer timer.Stop()
	for lasting := false; ; {
		if time.Since(came) >= mempool.LongestWait {
			return false
		}
		if p.hasReached(c) || p.view.Load().sequence(c.account) >= c.sequence {
			return true
		}
		if lasting && p.isFirstAfterGap(c) {
			p.peers.lack()
		}
		select {
		case <-bell:
		case <-timer.C:
			lasting = true
			timer.Reset(mempool.LongestWait/2 - time.Since(came)%(mempool.LongestWait/2))
		case <-ctx.Done():
			return false
		}
	}
}

func (p *Pool) isFirstAfterGap(c claim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.early[claim{c.account, c.sequence - 1}] == nil
}

func (p *Pool) stopWaiting(c claim, bell chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.early[c] = slices.DeleteFunc(p.early[c], func(other chan struct{}) bool { return other == bell }); len(p.early[c]) == 0 {
		delete(p.early, c)
	}
}

// wakeClients is called under the lock, for those whose transactions make a claim.
func (p *Pool) wakeClients(c claim) {
	for _, bell := range p.early[c] {
		wait.Ring(bell)
	}
}

// hasReached reports whether a claim's predecessor waits here.
func (p *Pool) hasReached(c claim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.queue.lanes[c.account]
	return l != nil && l.next() >= c.sequence
}
