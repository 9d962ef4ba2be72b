package pool

import (
	"cmp"
	"errors"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/mempool"
)

const (
	// lastWords is how long the checking of what a peer sent may go on without it.
	lastWords = 2 * time.Second
	// idlePoll is how often a node that is behind looks whether it still is.
	idlePoll = 50 * time.Millisecond
	// staleAfter is for how long it keeps all that its peers send meanwhile.
	staleAfter = 3 * time.Second
	// penalty is how many times as long as a peer's invalid transaction took, its next must wait.
	penalty          = 3
	strangersPenalty = 10
	longestPenalty   = 50 * time.Millisecond
)

// deliver puts what a peer has sent in its inbox, whether or not it was asked for.
func (r *Reactor) deliver(p *peer, inboxTxs []inboxTx) {
	var askedAt time.Time
	for _, l := range inboxTxs {
		at, asked := p.asked[l.id]
		switch askedAt = cmp.Or(askedAt, at); {
		case asked && at.IsZero(): // it is there already
		case r.pool.Knows(l.id):
			r.release(l.id, p)
		case !p.post(l): // it is asked for once there is room
			r.release(l.id, p)
			if p.recall.Dropped(); p.pulls {
				p.offered = appendUpTo(p.offered, r.pool.limits.Txs, l.id)
			}
		case !p.hasLeft():
			r.expect(l.id, p, time.Time{})
		}
	}
	if !askedAt.IsZero() {
		p.answers += (time.Since(askedAt) - p.answers) / 4
	}
}

// check admits what a peer sent, in order, until a little after it leaves: its last words may be all that it held.
func (r *Reactor) check(p *peer) {
	defer r.pool.dismiss(&p.lobby)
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
		r.wasBehind.Store(new(time.Now()))
		time.Sleep(idlePoll)
		if p.idled += idlePoll; p.idled > staleAfter {
			r.dropStale(p)
		}
		return true
	}
	if p.idled = 0; r.mustPause(p) {
		time.Sleep(longestTurn)
		return true
	}
	r.mu.Lock()
	l, ok := p.inbox.next()
	r.mu.Unlock()
	for began := time.Now(); ok; {
		took, err := r.hear(p, l)
		if meter := fair.MeterOf(p); meter != nil && err != nil { // the rest pay fees
			p.turns.yield(r.strangers)
			meter.Charge(took)
		}
		pauses := r.mustPause(p)
		r.mu.Lock()
		if r.file(p, &p.inbox, l, err); err != nil && isFault(err) {
			r.mu.Unlock()
			r.punish(p, took)
			return true
		} else if time.Since(began) > idlePoll || pauses {
			r.mu.Unlock()
			return true
		}
		l, ok = p.inbox.next()
		r.mu.Unlock()
	}
	if p.hasLeft() && r.pool.isBusyWith(&p.lobby, 0) {
		time.Sleep(longestTurn)
		return true
	}
	return false
}

// mustPause keeps a listed peer from leaving more with the pool than the application takes.
func (r *Reactor) mustPause(p *peer) bool {
	return p.listed && r.pool.app != nil && r.pool.isBusyWith(&p.lobby, p.lobby.capacity/2)
}

// dropStale keeps only the newest of what a peer has sent and offered, while this node is far behind.
// Blocks will have run the rest before it is back, and what is new would wait behind that. But only a pool offers the rest again.
func (r *Reactor) dropStale(p *peer) {
	if p.floods {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.offered = appendUpTo(p.offered, maxAsked)
	for len(p.inbox.unread) > maxAsked {
		l, _ := p.inbox.next()
		r.release(l.id, p)
	}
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
	if p.listed && l.leftAt.IsZero() {
		how = p.trust.depth()
	} else if !p.listed {
		p.turns.await(r.strangers)
		defer func() { p.turns.spend(r.strangers, took) }()
	}
	began := time.Now()
	err = r.admit(p, l, how)
	p.trust.learn(how, err)
	return time.Since(began), err
}

// errLeft says that the pool has yet to check a transaction, and will tell the verdict.
var errLeft = errors.New("in line for its check")

// admit leaves a transaction with the pool if it is early, or if that would keep a listed peer's next from being read meanwhile.
func (r *Reactor) admit(p *peer, l inboxTx, how depth) error {
	c, err := r.pool.prepare(incoming{id: l.id, tx: l.tx, told: l.told}, fromPeer, how)
	if err != nil {
		return err
	}
	if p.listed && l.leftAt.IsZero() && r.pool.app != nil && !l.isHeartbeat {
		c.mayQueue = true // whatever it is, or it would pass those before it, which may fund it
		if err = r.pool.refuseEarly(c); err == nil {
			r.leave(p, l, c)
			r.pool.enqueue(c)
			return errLeft
		}
	} else {
		err = r.pool.admit(c)
	}
	if g, early := errors.AsType[gap](err); early {
		r.leave(p, l, c)
		r.park(p, c, g)
	}
	return err
}

// leave readies a candidate for the pool's keeping. If that does not admit it, the peer's own checker has it again, and answers for its cost.
func (r *Reactor) leave(p *peer, l inboxTx, c *candidate) {
	l.leftAt = cmp.Or(l.leftAt, time.Now())
	c.lobby, c.rank = &p.lobby, l.leftAt
	c.tell = func(verdict error) {
		g, early := errors.AsType[gap](verdict)
		if early {
			r.park(p, c, g)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if early || verdict == nil || errors.Is(verdict, mempool.ErrSeen) {
			r.file(p, &p.inbox, l, verdict)
		} else if !p.hasLeft() {
			p.inbox.putBack(l)
			r.expect(l.id, p, time.Time{})
			wait.Ring(p.mail)
		}
	}
}

func (r *Reactor) park(p *peer, c *candidate, g gap) {
	if !r.pool.park(c, g.claimed) {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.recall.Dropped()
	}
}

// file deals with a transaction that has had its check.
func (r *Reactor) file(p *peer, in *inbox, l inboxTx, verdict error) {
	if errors.Is(verdict, errLeft) {
		return
	}
	if r.release(l.id, p); len(p.offered) > 0 && len(p.asked) == maxAsked/2 {
		p.hurry()
	}
	if verdict == nil || errors.Is(verdict, mempool.ErrSeen) || errors.Is(verdict, mempool.ErrAhead) {
		return
	}
	if p.listed { // a stranger could send a good transaction just before it becomes valid here
		r.pool.noteRefusal(l.id)
	}
	if errors.As(verdict, &Invalid{}) {
		in.holdForBlock(l)
	} else if errors.Is(verdict, mempool.ErrFull) {
		p.recall.Dropped()
	}
}

func (r *Reactor) retry() {
	halfFull := r.pool.isHalfFull()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		if p.floods && p.recall.Due() && (p.listed || !p.IsOutbound()) && !halfFull && p.inbox.isHalfEmpty() {
			go r.Switch.StopPeerGracefully(p.Peer)
		}
		p.inbox.afterBlock()
		p.news, p.pushes = r.pool.keepWaiting(p.news), r.pool.keepWaiting(p.pushes) // in case it has stopped reading
		p.heartbeats.afterBlock()
		wait.Ring(p.mail)
		wait.Ring(p.pulse)
	}
}
