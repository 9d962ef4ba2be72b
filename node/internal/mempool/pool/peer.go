package pool

import (
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	"golang.org/x/time/rate"

	"example.org/changeover/internal/wait"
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

	news           []ID // to tell it of
	owedHeartbeats []ID // to send it unasked, since it may be too busy with this node's other offers to ask
	owed           []ID // to send it next
	owedBulky      []ID // and after those
	// credit is how many more bytes it may be sent: twice those that it was offered.
	credit int

	offered  []ID             // by it, and not yet looked at
	spare    []spare          // offered by it, and asked of another
	asked    map[ID]time.Time // of it, and when; the time is zero while the answer waits for its check
	reviewed time.Time

	// Only its checker uses these.
	trust trust
	turns standing
	// prepaid is how much more penalty it has served than it has earned.
	prepaid time.Duration

	inbox, heartbeats inbox

	// Each holds a token: there is something to say now, or soon, or to check in either inbox.
	now, soon, mail, pulse chan struct{}
	left                   chan struct{}
	leave                  func()
}

func newPeer(connection p2p.Peer, listed bool, limits Limits) *peer {
	info, _ := connection.NodeInfo().(p2p.DefaultNodeInfo)
	p := &peer{
		Peer: connection, pulls: info.HasChannel(Channel), floods: !info.HasChannel(Channel) && info.HasChannel(mempool.MempoolChannel),
		listed: listed, asked: map[ID]time.Time{}, inbox: newInbox(listed), heartbeats: inboxOf(heartbeatInboxBytes), pulse: make(chan struct{}, 1),
		allowance: rate.NewLimiter(strangerRate, 3*limits.Txs+8*messageItems), // at first it announces all that it holds
		now:       make(chan struct{}, 1), soon: make(chan struct{}, 1), mail: make(chan struct{}, 1), left: make(chan struct{}),
	}
	p.leave = sync.OnceFunc(func() { close(p.left) })
	return p
}

// hasPool reports whether the peer has a channel for transactions, of either kind.
func (p *peer) hasPool() bool { return p.pulls || p.floods }

// isHeard reports whether a message is worth the lock that all peers share. No honest one has too long a list.
func (p *peer) isHeard(m *Message) bool {
	items := messageCost
	for _, length := range []int{len(m.Have), len(m.Want), len(m.Lack), len(m.Txs)} {
		if items += length; length > messageItems {
			return false
		}
	}
	// CometBFT delivers even what comes by a channel that the peer never named.
	return p.hasPool() && (p.listed || p.allowance.AllowN(time.Now(), items))
}

func (p *peer) hurry() { wait.Ring(p.now) }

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
		if r.gossip.Silent && e.class != heartbeats {
			continue
		}
		p.credit = min(p.credit+2*len(e.tx), 4*r.pool.limits.Bytes)
		if p.pulls {
			p.news = append(p.news, e.id)
		}
		if e.class == heartbeats && (!p.bystander || r.gossip.Silent) {
			p.owedHeartbeats = appendUpTo(p.owedHeartbeats, messageItems, e.id)
		} else if p.floods {
			p.owed = appendUpTo(p.owed, r.pool.limits.Txs, e.id)
		}
	}
	wait.Ring(p.soon)
}

// talk sends the peer what is due, until it leaves. News waits for the interval, and all else goes at once.
func (r *Reactor) talk(p *peer) {
	var due <-chan time.Time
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
			due = time.After(r.gossip.Interval)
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

// send gives up on a message that takes too long to go. Only its offers are made again.
func (r *Reactor) send(p *peer, message *Message) {
	message.Txs = slices.DeleteFunc(message.Txs, func(tx []byte) bool {
		asStock := p.floods || len(tx) > fastTxBytes
		if asStock {
			p.Send(p2p.Envelope{ChannelID: mempool.MempoolChannel, Message: &mempoolproto.Txs{Txs: [][]byte{tx}}})
		}
		return asStock
	})
	if p.pulls && !p.Send(p2p.Envelope{ChannelID: Channel, Message: message}) {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.news = append(message.Have, p.news...)
		wait.Ring(p.soon)
	}
}

// compose returns nil if there is nothing to say.
func (r *Reactor) compose(p *peer, withNews bool) *Message {
	ready := r.gossip.Ready()
	r.mu.Lock()
	defer r.mu.Unlock()
	withNews = withNews && r.takeTurnForNews(p)
	message := r.pay(p)
	if ready {
		message.Want = r.want(p, withNews)
	}
	if withNews || message.Size() > 0 && !r.isLeisurely(p) { // a frame is paid for whole
		message.Have = takeSome(&p.news)
	}
	if p.isOwed() {
		p.hurry()
	}
	if p.isOwed() || len(p.news)+len(p.offered)+len(p.spare)+len(p.asked) > 0 {
		wait.Ring(p.soon)
	}
	bystander := p.pulls && r.isBystander()
	if message.Size() == 0 && bystander == p.toldBystander {
		return nil
	}
	message.Bystander, p.toldBystander = bystander, bystander
	return message
}

// pay starts a message with what a peer is owed. Bulky transactions wait until nothing else does.
func (r *Reactor) pay(p *peer) *Message {
	message, size := &Message{}, 0
	for _, list := range []*[]ID{&p.owedHeartbeats, &p.owed, &p.owedBulky} {
		for ; len(*list) > 0 && size < messageBytes && len(message.Txs)+len(message.Lack) < messageItems; *list = (*list)[1:] {
			id := (*list)[0]
			switch e := r.pool.get(id); {
			case e == nil || len(e.tx) > p.credit || !r.gossip.Uniform && len(e.tx) > p.largestTx():
				message.Lack = append(message.Lack, id)
			case list == &p.owed && p.pulls && e.class == payments && isBulky(e.tx):
				p.owedBulky = appendUpTo(p.owedBulky, r.pool.limits.Txs, id)
			default:
				message.Txs, size, p.credit = append(message.Txs, e.tx), size+len(e.tx), p.credit-len(e.tx)
			}
		}
	}
	return message
}

// largestTx is what the peer is sure to read.
func (p *peer) largestTx() int {
	if p.floods {
		return stockTxBytes
	}
	return fastTxBytes
}

func (p *peer) isOwed() bool { return len(p.owedHeartbeats)+len(p.owed)+len(p.owedBulky) > 0 }

// takeSome takes from the front of a list as many as go in a message.
func takeSome(list *[]ID) []ID {
	count := min(len(*list), messageItems)
	some := (*list)[:count:count]
	*list = (*list)[count:]
	return some
}
