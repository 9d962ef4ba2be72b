package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	peerKey        = "archive.peer"
	requestTimeout = 10 * time.Second
	// A peer that takes longer than slowAnswer is passed over for ten times as long as it took.
	slowAnswer = time.Second
	// maxOpen is how many requests a listed peer is sent before it has answered the first. A stranger is sent one.
	maxOpen  = 4
	maxLiars = 1024 // remembered
)

var errNoAnswer = errors.New("the peer did not answer")

type question struct {
	request *Request
	from    p2p.Peer
}

// A peer is the archive's side of one connection.
type peer struct {
	p2p.Peer
	requests chan question
	listed   bool          // by the operator
	open     chan struct{} // has a token for each of our requests that is waited for
	lastID   atomic.Uint64
	awaited  sync.Map     // where to send a response, by its id
	owed     atomic.Int64 // how many of our requests it has yet to answer
	proven   atomic.Bool  // a stranger that has served a true block, and has not been slow since
	expired  atomic.Int64 // the highest block that it has said to have left the window

	delivering sync.Mutex
	delivered  bool // it has given all its deliveries

	resting   sync.Mutex
	restUntil time.Time
}

func newPeer(connection p2p.Peer, listed bool) *peer {
	atOnce := 1
	if listed {
		atOnce = maxOpen
	}
	return &peer{Peer: connection, listed: listed, requests: make(chan question, maxOpen), open: make(chan struct{}, atOnce)}
}

func peerOf(connection p2p.Peer) *peer {
	peer, _ := connection.Get(peerKey).(*peer)
	return peer
}

// ask sends a request, once the peer has room for it, and waits for its response.
func (p *peer) ask(ctx context.Context, request Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !p.awaitRoom(ctx) {
		return nil, errNoAnswer
	}
	began, inLine := time.Now(), time.Duration(len(p.open))
	defer func() {
		if took := time.Since(began) / inLine; took > slowAnswer {
			p.rest(10 * took)
			p.proven.Store(false)
		}
		<-p.open
	}()
	request.ID = p.lastID.Add(1)
	responses := make(chan *Response, 1)
	p.awaited.Store(request.ID, responses)
	defer p.awaited.Delete(request.ID)
	p.owed.Add(1)
	if !p.TrySend(p2p.Envelope{ChannelID: Channel, Message: &Message{Request: &request}}) {
		p.owed.Add(-1)
		return nil, errNoAnswer
	}
	select {
	case response := <-responses:
		return response, nil
	case <-p.Quit():
	case <-ctx.Done():
	}
	return nil, errNoAnswer
}

func (p *peer) awaitRoom(ctx context.Context) bool {
	select {
	case p.open <- struct{}{}:
		return true
	default:
	}
	select {
	case p.open <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// hear drops a response that nobody is waiting for any more.
func (p *peer) hear(response *Response) {
	if awaited, ok := p.awaited.Load(response.ID); ok {
		offer(awaited.(chan *Response), response)
	}
}

// rest has the peer passed over for a while, unless there is no other.
func (p *peer) rest(duration time.Duration) {
	p.resting.Lock()
	defer p.resting.Unlock()
	if until := time.Now().Add(duration); until.After(p.restUntil) {
		p.restUntil = until
	}
}

func (p *peer) restLeft(now time.Time) time.Duration {
	p.resting.Lock()
	defer p.resting.Unlock()
	return max(0, p.restUntil.Sub(now))
}

// peers is whom the archive may ask.
type peers struct {
	mutex     sync.Mutex
	connected []*peer
	liars     *simplelru.LRU[p2p.ID, struct{}]
}

func newPeers() *peers {
	liars, _ := simplelru.NewLRU[p2p.ID, struct{}](maxLiars, nil) // fails only for a size below one
	return &peers{liars: liars}
}

func (ps *peers) add(p *peer) {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	ps.connected = append(ps.connected, p)
	ps.forget()
}

// ban outlasts the connection, because CometBFT redials a persistent peer at once.
func (ps *peers) ban(p *peer) {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	ps.liars.Add(p.ID(), struct{}{})
}

func (ps *peers) forget() {
	ps.connected = slices.DeleteFunc(ps.connected, func(p *peer) bool { return !p.IsRunning() || ps.liars.Contains(p.ID()) })
}

// reliable returns the peers that are worth waiting for: those that are listed or proven. Those who rest
// come last, soonest back first, and before them strangers. It also says how many do not rest.
func (ps *peers) reliable() (reliable []*peer, rested int) {
	reliable = ps.those(func(p *peer) bool { return p.listed || p.proven.Load() })
	now := time.Now()
	wait := func(p *peer) time.Duration { return p.restLeft(now) }
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(reliable, func(a, b *peer) int { return cmp.Or(cmp.Compare(wait(a), wait(b)), rank[a.listed]-rank[b.listed]) })
	for rested < len(reliable) && wait(reliable[rested]) == 0 {
		rested++
	}
	return reliable, rested
}

// untried returns the others.
func (ps *peers) untried() []*peer {
	return ps.those(func(p *peer) bool { return !p.listed && !p.proven.Load() })
}

// those returns peers in random order.
func (ps *peers) those(wanted func(*peer) bool) []*peer {
	ps.mutex.Lock()
	defer ps.mutex.Unlock()
	ps.forget()
	those := slices.DeleteFunc(slices.Clone(ps.connected), func(p *peer) bool { return !wanted(p) })
	rand.Shuffle(len(those), func(i, j int) { those[i], those[j] = those[j], those[i] })
	return those
}
