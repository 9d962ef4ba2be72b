package mempool

import (
	"errors"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
)

const (
	// A message is closed once it has this many bytes of transactions, or any of its lists this many items.
	messageBytes = 256 << 10
	messageItems = 4096
	// maxAsked is how many transactions may be on their way from one peer, or waiting for their check.
	maxAsked = 1024
	// inboxBytes bounds what one peer has sent that is not yet checked.
	inboxBytes  = 16 << 20
	letterBytes = 128 // what an item there costs besides its own bytes
	// answerTime is how long a peer has to answer, before another may be asked.
	answerTime = time.Second
	// lastWords is how long the checking of what a peer sent may go on without it.
	lastWords = 2 * time.Second
	// idlePoll is how often a node that is behind looks whether it still is.
	idlePoll = 50 * time.Millisecond
	// penalty is how many times as long as a peer's invalid transaction took, its next must wait.
	penalty        = 3
	longestPenalty = 50 * time.Millisecond
)

// peer is what is still to be said to one peer, and done with what it said. The reactor's lock guards it.
type peer struct {
	p2p.Peer
	pulls, floods bool // it has a pool; it has a stock mempool

	era, toldEra uint64 // its own, by its word; and this node's, as it was last told

	doubts    []ID // to tell it of
	news      []ID // to tell it of
	owed      []ID // to send it
	owedBulky []ID // and after those
	offered   []ID // by it, and not yet looked at
	spare     []ID // offered by it, and asked of another
	asked     int
	reviewed  time.Time

	marked  uint64   // the last mark that it was sent
	account account  // of what it has announced
	receipt *Receipt // its latest

	trust     trust // only its checker uses this
	inbox     []letter
	inboxSize int

	// Each holds a token: there is something to say now, or soon, or to check.
	now, soon, mail chan struct{}
	left            chan struct{}
	leave           func()
}

type request struct {
	of *peer
	at time.Time // zero once the answer has come
}

func newPeer(connection p2p.Peer) *peer {
	info, _ := connection.NodeInfo().(p2p.DefaultNodeInfo)
	p := &peer{
		Peer: connection, pulls: info.HasChannel(Channel), floods: !info.HasChannel(Channel) && info.HasChannel(mempool.MempoolChannel),
		now: make(chan struct{}, 1), soon: make(chan struct{}, 1), mail: make(chan struct{}, 1), left: make(chan struct{}),
	}
	p.leave = sync.OnceFunc(func() { close(p.left) })
	return p
}

// hasPool reports whether the peer listed a channel for transactions, of either kind.
func (p *peer) hasPool() bool { return p.pulls || p.floods }

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (p *peer) hurry() { ring(p.now) }

// appendUpTo keeps the newest.
func appendUpTo(list []ID, most int, more ...ID) []ID {
	list = append(list, more...)
	return list[max(0, len(list)-most):]
}

// offer has a peer told of entries. One that has fallen far behind starts again from what still waits.
func (r *Reactor) offer(p *peer, entries []*entry) {
	if len(p.news) > 2*r.pool.limits.Txs {
		p.news, entries = nil, r.pool.entries()
	}
	for _, e := range entries {
		if p.floods {
			p.owed = appendUpTo(p.owed, r.pool.limits.Txs, e.id)
		} else {
			p.news = append(p.news, e.id)
		}
	}
	ring(p.soon)
}

// talk sends the peer what is due, until it leaves. News waits for the interval, and all else goes at once.
func (r *Reactor) talk(p *peer) {
	var due <-chan time.Time
	for {
		withNews := false
		select {
		case <-p.Quit():
			return
		case <-p.left:
			return
		case <-p.soon:
			if due == nil {
				due = time.After(r.gossip.Interval)
			}
			continue
		case <-p.now:
		case <-due:
			due, withNews = nil, true
		}
		if message := r.compose(p, withNews); message != nil {
			r.send(p, message)
		}
	}
}

// send gives up on a message that takes too long to go. Only what later marks and receipts rest on is said again.
func (r *Reactor) send(p *peer, message *Message) {
	if p.floods {
		for _, tx := range message.Txs {
			p.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
		}
	} else if !p.Send(p2p.Envelope{ChannelID: Channel, Message: message}) {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.news, p.doubts = append(message.Have, p.news...), append(message.Doubts, p.doubts...)
		p.marked, p.account.told = 0, nil
		ring(p.soon)
	}
}

// compose returns nil if there is nothing to say.
func (r *Reactor) compose(p *peer, withNews bool) *Message {
	ready := r.gossip.Ready()
	r.mu.Lock()
	defer r.mu.Unlock()
	message := r.pay(p)
	if ready {
		message.Want = r.want(p, withNews)
	}
	if withNews && ready && p.pulls {
		r.settle(p)
	}
	if withNews || message.Size() > 0 { // a frame is paid for whole
		message.Have, message.Doubts = takeSome(&p.news), takeSome(&p.doubts)
		if len(p.news) == 0 && p.marked < r.announced && !r.gossip.Silent {
			message.Mark, p.marked = r.announced, r.announced
		}
	}
	if withNews && len(p.doubts) == 0 {
		message.Receipt = p.account.receipt(&r.custody)
	}
	if p.isOwed() {
		p.hurry()
	}
	if len(p.news)+len(p.doubts)+len(p.offered)+len(p.spare)+p.asked+len(p.account.open) > 0 {
		ring(p.soon)
	}
	if message.Size() == 0 && p.toldEra == r.standing.Era {
		return nil
	}
	message.Era, p.toldEra = r.standing.Era, r.standing.Era
	return message
}

// pay starts a message with what a peer is owed. Bulky transactions wait until nothing else does.
func (r *Reactor) pay(p *peer) *Message {
	message, size := &Message{}, 0
	for _, list := range []*[]ID{&p.owed, &p.owedBulky} {
		for ; len(*list) > 0 && size < messageBytes && len(message.Txs)+len(message.Lack) < messageItems; *list = (*list)[1:] {
			id := (*list)[0]
			switch e := r.pool.get(id); {
			case e == nil:
				message.Lack = append(message.Lack, id)
			case list == &p.owed && p.pulls && e.class == payments && isBulky(e.tx):
				p.owedBulky = appendUpTo(p.owedBulky, r.pool.limits.Txs, id)
			default:
				message.Txs, size = append(message.Txs, e.tx), size+len(e.tx)
			}
		}
	}
	return message
}

func (p *peer) isOwed() bool { return len(p.owed)+len(p.owedBulky) > 0 }

// takeSome takes from the front of a list as many as go in a message.
func takeSome(list *[]ID) []ID {
	count := min(len(*list), messageItems)
	some := (*list)[:count:count]
	*list = (*list)[count:]
	return some
}

// want chooses what to ask of a peer. Now and then it looks again at what was asked before.
func (r *Reactor) want(p *peer, review bool) (wanted []ID) {
	now := time.Now()
	if review {
		if now.Sub(p.reviewed) > answerTime/4 {
			r.expire(p, now)
		}
		p.offered, p.spare = append(p.spare, p.offered...), nil
	}
	for ; len(p.offered) > 0 && p.asked < maxAsked && p.inboxSize < inboxBytes/2; p.offered = p.offered[1:] {
		id := p.offered[0]
		if earlier, asked := r.asked[id]; asked {
			if earlier.of != p && !earlier.at.IsZero() {
				p.spare = appendUpTo(p.spare, 8*maxAsked, id)
			}
		} else if !r.pool.Knows(id) && !r.pool.refusedLately(id) {
			r.asked[id], wanted = request{p, now}, append(wanted, id)
			p.asked++
		}
	}
	return wanted
}

func (r *Reactor) expire(p *peer, now time.Time) {
	p.reviewed = now
	for id, request := range r.asked {
		if request.of == p && !request.at.IsZero() && now.Sub(request.at) > answerTime {
			r.release(id, p)
		}
	}
}

// release ends a request, if it was made of this peer.
func (r *Reactor) release(id ID, p *peer) {
	if r.asked[id].of == p {
		delete(r.asked, id)
		p.asked--
	}
}

// letter is a transaction in a peer's inbox.
type letter struct {
	id ID
	tx []byte
}

func (r *Reactor) queue(p *peer, txs [][]byte) {
	for _, tx := range txs {
		id := IDOf(tx)
		request, asked := r.asked[id]
		if p.inboxSize > inboxBytes || isBulky(tx) && p.inboxSize > inboxBytes/4*3 {
			r.release(id, p)
			continue
		}
		if !asked {
			p.asked++
		}
		if !asked || request.of == p {
			request.of, request.at = p, time.Time{}
			r.asked[id] = request
		}
		p.inbox, p.inboxSize = append(p.inbox, letter{id, tx}), p.inboxSize+len(tx)+letterBytes
		ring(p.mail)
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
		time.Sleep(idlePoll)
		return true
	}
	r.mu.Lock()
	if len(p.inbox) == 0 {
		r.mu.Unlock()
		return false
	}
	l := p.inbox[0]
	p.inbox[0], p.inbox, p.inboxSize = letter{}, p.inbox[1:], p.inboxSize-len(l.tx)-letterBytes
	inherits := p.pulls && r.standing.Lasts() && p.era < r.standing.Lasting
	r.mu.Unlock()

	began := time.Now()
	how := p.trust.depth()
	err := r.pool.hear(rumour{tx: l.tx, depth: how})
	p.trust.learn(how, err)

	if inherits && (err == nil || errors.Is(err, mempool.ErrTxInCache)) {
		if e := r.pool.get(l.id); e != nil && e.class != heartbeats {
			r.pool.log.append(e) // the node that logged it first may never come back
		}
	}

	r.mu.Lock()
	r.release(l.id, p)
	if len(p.offered) > 0 && p.asked == maxAsked/2 {
		p.hurry()
	}
	r.mu.Unlock()
	if isFault(err) {
		time.Sleep(min(penalty*time.Since(began), longestPenalty))
	}
	return true
}
