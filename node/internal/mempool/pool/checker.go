package pool

import (
	"errors"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
)

const (
	// lastWords is how long the checking of what a peer sent may go on without it.
	lastWords = 2 * time.Second
	// idlePoll is how often a node that is behind looks whether it still is.
	idlePoll = 50 * time.Millisecond
	// penalty is how many times as long as a peer's invalid transaction took, its next must wait.
	penalty          = 3
	strangersPenalty = 10
	longestPenalty   = 50 * time.Millisecond
)

// deliver puts what a peer has sent in its inbox, whether or not it was asked for.
func (r *Reactor) deliver(p *peer, inboxTxs []inboxTx) {
	for _, l := range inboxTxs {
		if at, asked := p.asked[l.id]; asked && at.IsZero() {
			continue // it is there already
		}
		if r.pool.Knows(l.id) || !p.post(l) {
			r.release(l.id, p)
			continue
		}
		if !p.hasLeft() {
			r.expect(l.id, p, time.Time{})
		}
	}
}

// check admits what a peer sent, in order, until a little after it leaves: its last words may be all that it held.
func (r *Reactor) check(p *peer) {
	var giveUp time.Time
	for giveUp.IsZero() {
		select {
		case <-p.left:
			giveUp = time.Now().Add(lastWords)
		case <-p.mail:
		}
		for r.IsRunning() && (giveUp.IsZero() || time.Now().Before(giveUp)) && r.checkNext(p) {
			if giveUp.IsZero() && p.hasLeft() {
				giveUp = time.Now().Add(lastWords)
			}
		}
		p.turns.yield(r.strangers)
	}
}

func (p *peer) hasLeft() bool {
	select {
	case <-p.left:
		return true
	default:
		return false
	}
}

// checkNext reports whether there may be more to check.
func (r *Reactor) checkNext(p *peer) bool {
	if !r.gossip.Ready() {
		p.turns.yield(r.strangers)
		time.Sleep(idlePoll)
		return true
	}
	r.mu.Lock()
	l, ok := p.inbox.next()
	r.mu.Unlock()
	if !ok {
		return false
	}
	took, err := r.hear(p, l)
	r.mu.Lock()
	r.file(p, &p.inbox, l, err)
	r.mu.Unlock()
	if isFault(err) {
		r.punish(p, took)
	}
	return true
}

// punish has strangers serve their penalties one after another, so that however many they are, their invalid
// transactions take a tenth of one core. A stranger that sends only valid ones never waits here.
// Each serves the same time at its turn, and comes again only once it has earned that much: an honest one's transactions
// can go bad on the way, and it would otherwise wait out all the others' penalties for each of them.
// One that leaves instead loses its inbox, or it could leave one full one after another in that line.
func (r *Reactor) punish(p *peer, took time.Duration) {
	if p.listed {
		time.Sleep(min(penalty*took, longestPenalty))
		return
	}
	if p.prepaid -= min(strangersPenalty*took, longestPenalty); p.prepaid >= 0 {
		return
	}
	p.turns.yield(r.strangers)
	select {
	case r.penance <- struct{}{}:
	case <-p.left:
		r.mu.Lock()
		defer r.mu.Unlock()
		p.inbox = newInbox(p.listed)
		return
	}
	time.Sleep(longestPenalty)
	p.prepaid += longestPenalty
	<-r.penance
}

// hear lets all strangers together have at most half of the cores, and takes nothing on trust from them.
func (r *Reactor) hear(p *peer, l inboxTx) (took time.Duration, err error) {
	how := inFull
	if p.listed && r.pool.app == nil {
		how = p.trust.depth()
	} else if !p.listed {
		p.turns.await(r.strangers)
		defer func() { p.turns.spend(r.strangers, took) }()
	}
	began := time.Now()
	err = r.pool.hear(l.tx, how)
	p.trust.learn(how, err)
	return time.Since(began), err
}

// file deals with a transaction that has had its check.
func (r *Reactor) file(p *peer, in *inbox, l inboxTx, verdict error) {
	if r.release(l.id, p); len(p.offered) > 0 && len(p.asked) == maxAsked/2 {
		p.hurry()
	}
	var g gap
	switch {
	case verdict == nil || errors.Is(verdict, mempool.ErrSeen):
	case errors.As(verdict, &g):
		if in.holdForTurn(l, g, time.Now()); r.pool.hasReached(g.claimed) { // since the check
			r.wake(p, g.claimed)
		}
	default:
		if p.listed { // a stranger could send a good transaction just before it becomes valid here
			r.pool.noteRefusal(l.id)
		}
		if errors.As(verdict, &Invalid{}) {
			in.holdForBlock(l)
		}
	}
}

func (r *Reactor) wake(p *peer, c claim) {
	if l, ok := p.inbox.wake(c); ok && !p.hasLeft() {
		r.expect(l.id, p, time.Time{})
		wait.Ring(p.mail)
	}
}

// wakeSuccessors has what was waiting for an entry checked.
func (r *Reactor) wakeSuccessors(e *entry) {
	for _, p := range r.peers {
		for _, c := range e.claims {
			r.wake(p, claim{c.account, c.sequence + 1})
		}
	}
}

func (r *Reactor) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		for _, c := range p.inbox.afterBlock(time.Now()) {
			r.wake(p, c)
		}
		p.heartbeats.afterBlock(time.Now())
		wait.Ring(p.mail)
		wait.Ring(p.pulse)
	}
}
