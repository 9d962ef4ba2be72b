package pool

import (
	"slices"
	"sync"
	"time"

	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"golang.org/x/time/rate"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/recent"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/pack"
)

const (
	// A message is closed once it has this many bytes of transactions, or any of its lists this many items.
	messageBytes = 256 << 10
	messageItems = 4096
	// Every pool can read a message with a transaction of fastTxBytes, whatever its own max_tx_bytes:
	// CometBFT hangs up on a message that is too large for its channel, and votes go by the same connection.
	fastTxBytes    = 4 << 20
	largestMessage = fastTxBytes + 4*messageBytes
	// stockTxBytes is CometBFT's default max_tx_bytes. Its mempool hangs up on a peer that sends it more, and does not say its limit.
	stockTxBytes = 1 << 20
	// A link counts as narrow for narrowTime after it was full. Messages of over packedBytes are then compressed, and half as many are sent.
	narrowTime, packedBytes = 2 * time.Minute, 1 << 10
	// A stranger's messages may list this many items a second, and each counts as messageCost more. The rest are dropped.
	strangerRate, messageCost = 30_000, 4
)

// peer is what is still to be said to one peer, and done with what it said. The reactor's lock guards it.
type peer struct {
	p2p.Peer
	pulls, floods bool // it has a pool; it has a stock mempool

	// listed is set if the operator has named it. All other peers are strangers.
	listed    bool
	allowance *rate.Limiter // of a stranger

	bystander     bool      // by its own word
	toldBystander bool      // is this node's last word to it
	briefed       time.Time // when news was last due

	unpacks bool                // by its own word
	has     *recent.Set[uint64] // for [Holdings]

	wasFull time.Time // only its talker uses this

	tag uint64 // in an [audience]
	// lacking is set if a push may have missed it, and toAsk if it is to be told that of this node.
	lacking, toAsk bool
	madeUpTo       uint64 // the last of the queue's arrivals for which that has been seen to

	news, pushes   []*entry // to tell it of, and to send it unasked
	owedHeartbeats []ID     // to send it unasked, since it may be too busy with this node's other offers to ask
	owed           []ID     // to send it next
	// credit is how many more bytes it may be sent: twice those that it was offered.
	credit int

	offered  []ID             // by it, and not yet looked at
	putOff   putOff           // the first of those, while another peer brings it
	asked    map[ID]time.Time // of it, and when; the time is zero while the answer waits for its check
	reviewed time.Time
	answers  time.Duration // how long it has lately taken to

	// Only its checker uses these.
	trust trust
	turns standing
	// prepaid is how much more penalty it has served than it has earned.
	prepaid time.Duration
	idled   time.Duration // since this node fell behind

	inbox, heartbeats inbox
	lobby             lobby
	recall            mempool.Recall

	// Each holds a token: there is something to say now, or soon, or to check in either inbox.
	now, soon, mail, pulse chan struct{}
	left                   chan struct{}
	leave                  func()
}

func newPeer(connection p2p.Peer, listed bool, limits Limits) *peer {
	info, _ := connection.NodeInfo().(p2p.DefaultNodeInfo)
	p := &peer{
		Peer: connection, pulls: info.HasChannel(Channel), floods: !info.HasChannel(Channel) && info.HasChannel(cmtmempool.MempoolChannel),
		listed: listed, tag: tagOf(connection.ID()), answers: answerTime / 4, has: recent.New[uint64](latelyHeld),
		asked: map[ID]time.Time{}, inbox: newInbox(listed), heartbeats: inboxOf(heartbeatInboxBytes), pulse: make(chan struct{}, 1),
		allowance: rate.NewLimiter(strangerRate, 3*limits.Txs+8*messageItems), // at first it announces all that it holds
		now:       make(chan struct{}, 1), soon: make(chan struct{}, 1), mail: make(chan struct{}, 1), left: make(chan struct{}),
	}
	p.lobby = lobby{capacity: p.inbox.capacity, life: gapLife}
	p.leave = sync.OnceFunc(func() { close(p.left) })
	return p
}

// hasPool reports whether the peer has a channel for transactions, of either kind.
func (p *peer) hasPool() bool { return p.pulls || p.floods }

// isHeard reports whether a message is worth the lock that all peers share. No honest one has too long a list.
func (p *peer) isHeard(m *Message) bool {
	items := messageCost
	for _, length := range []int{len(m.Have), len(m.Want), len(m.Lack), len(m.Txs), len(m.PushedTo)} {
		if items += length; length > messageItems {
			return false
		}
	}
	// CometBFT delivers even what comes by a channel that the peer never named.
	return p.hasPool() && (p.listed || p.allowance.AllowN(time.Now(), items))
}

func (p *peer) hurry() { wait.Ring(p.now) }

// appendUpTo keeps the newest.
func appendUpTo[T any](list []T, most int, more ...T) []T {
	list = append(list, more...)
	return list[max(0, len(list)-most):]
}

// offer has a peer told of entries. One that has fallen far behind starts again from what still waits.
func (r *Reactor) offer(p *peer, entries []*entry) {
	if len(p.news) > 2*r.pool.limits.Txs {
		p.news, entries = nil, r.pool.entries()
	}
	for _, e := range entries {
		if r.gossip.Silent && e.class != heartbeats {
			continue
		}
		r.allow(p, e)
		if p.pulls {
			p.news = append(p.news, e)
		}
		if e.class == heartbeats && (!p.bystander || r.gossip.Silent) {
			p.owedHeartbeats = appendUpTo(p.owedHeartbeats, messageItems, e.id)
		} else if p.floods {
			p.owed = appendUpTo(p.owed, r.pool.limits.Txs, e.id)
		}
	}
	wait.Ring(p.soon)
}

// allow lets a peer ask for an entry twice.
func (r *Reactor) allow(p *peer, e *entry) {
	p.credit = min(p.credit+2*len(e.tx), 4*r.pool.limits.Bytes)
}

// talk sends the peer what is due, until it leaves. News waits for the interval, and all else goes at once unless a message has just gone.
func (r *Reactor) talk(p *peer) {
	if p.floods && !comet.AwaitSynced(p.Peer) {
		return
	}
	if p.listed {
		r.send(p, &Message{}) // which says that the node unpacks
	}
	var due <-chan time.Time
	var dueAt time.Time
	tellSoon := func() {
		if at := time.Now().Add(r.untilNews(p)); due == nil || dueAt.Sub(at) > r.gossip.Interval/2 {
			due, dueAt = time.After(time.Until(at)), at
		}
	}
	for {
		withNews, soon := false, p.soon
		if due != nil {
			soon = nil // or each transaction would wake a goroutine for each peer
		}
		select {
		case <-p.Quit():
			return
		case <-p.left:
			return
		case <-soon:
			tellSoon()
			continue
		case <-p.now:
			if time.Until(dueAt) > r.gossip.Interval { // its leisure may have ended
				tellSoon()
			}
		case <-due:
			due, withNews = nil, true
		}
		if message, more := r.compose(p, withNews); message != nil {
			if r.send(p, message); !more {
				r.awaitBeat()
				if p.isNarrow() {
					r.awaitBeat()
				}
			}
		}
	}
}

// awaitBeat lets more gather, since a message costs both ends as much as ten payments in it. All peers' goroutines
// wake at the same moments, and so share one waking of the process. See journal/on-the-wire.md.
func (r *Reactor) awaitBeat() {
	beat := max(1, r.gossip.Interval/2)
	time.Sleep(beat - time.Duration(time.Now().UnixNano())%beat)
}

// send waits for as long as the peer is there. What is due meanwhile waits behind it, or leaves with the blocks that run it.
func (r *Reactor) send(p *peer, message *Message) {
	message.Txs = slices.DeleteFunc(message.Txs, func(tx []byte) bool {
		asStock := p.floods || len(tx) > fastTxBytes
		if asStock {
			p.Send(p2p.Envelope{ChannelID: cmtmempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
		}
		return asStock
	})
	r.mu.Lock()
	packs := p.unpacks && p.isNarrow()
	r.mu.Unlock()
	if message.Unpacks = p.listed; packs && len(message.Txs) > 0 && message.Size() > packedBytes {
		if packed := pack.Pack(message); packed != nil {
			message = &Message{Packed: packed}
		}
	}
	e := p2p.Envelope{ChannelID: Channel, Message: message}
	if !p.pulls || p.TrySend(e) {
		return
	}
	for p.wasFull = time.Now(); !p.Send(e) && p.IsRunning() && !p.hasLeft(); {
		r.awaitBeat()
	}
}

func (p *peer) isNarrow() bool { return time.Since(p.wasFull) < narrowTime }

// compose returns nil if there is nothing to say. more is set if the peer is owed what did not fit.
func (r *Reactor) compose(p *peer, withNews bool) (_ *Message, more bool) {
	r.mu.Lock()
	fetches := len(p.offered)+len(p.asked) > 0
	r.mu.Unlock()
	fetches = fetches && r.gossip.Ready()
	r.mu.Lock()
	defer r.mu.Unlock()
	withNews = withNews && r.takeTurnForNews(p)
	message := r.pay(p)
	if p.lacking {
		r.makeUp(p)
		withNews = true
	}
	if fetches {
		message.Want = r.want(p, withNews)
	}
	if withNews || message.Size() > 0 && !r.isLeisurely(p) { // a frame is paid for whole
		p.news = r.pool.keepWaiting(p.news)
		for _, e := range takeSome(&p.news) {
			message.Have = append(message.Have, e.id)
		}
		message.Lacking, p.toAsk = p.toAsk, false
	}
	if p.isOwed() {
		p.hurry()
	}
	if p.isOwed() || len(p.news)+len(p.offered)+len(p.asked) > 0 {
		wait.Ring(p.soon)
	}
	bystander := p.pulls && r.isBystander()
	if message.Size() == 0 && bystander == p.toldBystander {
		return nil, false
	}
	message.Bystander, p.toldBystander = bystander, bystander
	return message, p.isOwed()
}

// pay starts a message with what a peer is owed. Each list keeps its order, since one transaction may spend what an earlier one pays.
func (r *Reactor) pay(p *peer) *Message {
	message, size := &Message{}, 0
	for p.pushes = r.pool.keepWaiting(p.pushes); len(p.pushes) > 0 && size < messageBytes && len(message.Txs) < messageItems; p.pushes = p.pushes[1:] {
		message.Txs, size = append(message.Txs, p.pushes[0].tx), size+len(p.pushes[0].tx)
		message.Pushed, message.PushedTo = message.Pushed+1, r.audience
		r.pool.holdings.note(p, p.pushes[0].id)
	}
	size /= 2 // so that what it has asked for, and heartbeats, do not wait behind all of those
	for _, list := range []*[]ID{&p.owedHeartbeats, &p.owed} {
		for ; len(*list) > 0 && size < messageBytes && len(message.Txs)+len(message.Lack) < messageItems; *list = (*list)[1:] {
			id := (*list)[0]
			if e := r.pool.get(id); e == nil || len(e.tx) > p.credit || !r.suits(p, e) {
				message.Lack = append(message.Lack, id)
			} else {
				message.Txs, size, p.credit = append(message.Txs, e.tx), size+len(e.tx), p.credit-len(e.tx)
				p.lacking = p.lacking || !e.local && e.told.has(p)
				r.pool.holdings.note(p, id)
			}
		}
	}
	return message
}

// suits reports whether a peer is sure to read an entry of that size.
func (r *Reactor) suits(p *peer, e *entry) bool {
	return r.gossip.Uniform || len(e.tx) <= stockTxBytes || p.pulls && len(e.tx) <= fastTxBytes
}

func (p *peer) isOwed() bool { return len(p.pushes)+len(p.owedHeartbeats)+len(p.owed) > 0 }

// takeSome takes from the front of a list as many as go in a message.
func takeSome(list *[]*entry) []*entry {
	count := min(len(*list), messageItems)
	some := (*list)[:count:count]
	*list = (*list)[count:]
	return some
}
