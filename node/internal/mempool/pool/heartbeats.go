package pool

import (
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
)

// heartbeatInboxBytes has room for a heartbeat from each of several hundred validators.
const heartbeatInboxBytes = 256 << 10

// checkHeartbeats admits those that a peer sends, until it leaves. To an old node a new validator's is a stranger, and any
// client can give that one transactions that go bad on the way. So heartbeats wait neither behind those, nor in the strangers' lines.
func (r *Reactor) checkHeartbeats(p *peer) {
	for {
		select {
		case <-p.left:
			return
		case <-p.pulse:
		}
		for more := true; more && r.IsRunning() && !p.hasLeft(); {
			more = r.checkNextHeartbeat(p)
		}
	}
}

// checkNextHeartbeat reports whether there may be more to check. All strangers' together get one core. They are all
// small, so turns are fair, and each stranger serves its penalties by itself.
func (r *Reactor) checkNextHeartbeat(p *peer) bool {
	if !r.gossip.Ready() {
		time.Sleep(idlePoll)
		return true
	}
	r.mu.Lock()
	l, ok := p.heartbeats.next()
	r.mu.Unlock()
	if !ok {
		return false
	}
	took, err := r.hearHeartbeat(p, l)
	r.mu.Lock()
	r.file(p, &p.heartbeats, l, err)
	r.mu.Unlock()
	if isFault(err) {
		time.Sleep(min(strangersPenalty*took, longestPenalty))
		fair.MeterOf(p).Charge(took)
	}
	return true
}

func (r *Reactor) hearHeartbeat(p *peer, l inboxTx) (took time.Duration, err error) {
	if !p.listed {
		r.strangersHeartbeat.Lock()
		defer r.strangersHeartbeat.Unlock()
	}
	began := time.Now()
	err = r.admit(p, l, inFull)
	return time.Since(began), err
}

// post reports whether there was room for a transaction in the inbox of its kind.
func (p *peer) post(l inboxTx) bool {
	if l.isHeartbeat {
		defer wait.Ring(p.pulse)
		return p.heartbeats.add(l)
	}
	defer wait.Ring(p.mail)
	return p.inbox.add(l)
}
