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
	maxLiars   = 1024 // remembered
)

var errNoAnswer = errors.New("the peer did not answer")

type question struct {
	request *Request
	from    p2p.Peer
}

// A peer is the archive's side of one connection.
type peer struct {
	p2p.Peer
	requests  chan question
	responses chan *Response
	awaited   atomic.Uint64 // the id of our latest request
	listed    bool          // by the operator

	// These are the filler's alone.
	restUntil time.Time
	proven    bool // a stranger that has served a true block, and has not been slow since
}

func newPeer(connection p2p.Peer, listed bool) *peer {
	return &peer{Peer: connection, listed: listed, requests: make(chan question, 2), responses: make(chan *Response, 2)}
}

func peerOf(connection p2p.Peer) *peer {
	peer, _ := connection.Get(peerKey).(*peer)
	return peer
}

// ask sends a request and waits for its response. A peer is asked one thing at a time.
func (p *peer) ask(ctx context.Context, request Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	began := time.Now()
	defer func() {
		if took := time.Since(began); took > slowAnswer {
			p.rest(10 * took)
			p.proven = false
		}
	}()
	request.ID = p.awaited.Add(1)
	if !p.TrySend(p2p.Envelope{ChannelID: Channel, Message: &Message{Request: &request}}) {
		return nil, errNoAnswer
	}
	for {
		select {
		case response := <-p.responses:
			if response.ID == request.ID {
				return response, nil
			}
		case <-p.Quit():
			return nil, errNoAnswer
		case <-ctx.Done():
			return nil, errNoAnswer
		}
	}
}

// rest has the peer passed over for a while, unless there is no other.
func (p *peer) rest(duration time.Duration) {
	if until := time.Now().Add(duration); until.After(p.restUntil) {
		p.restUntil = until
	}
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
	reliable = ps.those(func(p *peer) bool { return p.listed || p.proven })
	now := time.Now()
	wait := func(p *peer) time.Duration { return max(0, p.restUntil.Sub(now)) }
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(reliable, func(a, b *peer) int { return cmp.Or(cmp.Compare(wait(a), wait(b)), rank[a.listed]-rank[b.listed]) })
	for rested < len(reliable) && wait(reliable[rested]) == 0 {
		rested++
	}
	return reliable, rested
}

// untried returns the others.
func (ps *peers) untried() []*peer {
	return ps.those(func(p *peer) bool { return !p.listed && !p.proven })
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
