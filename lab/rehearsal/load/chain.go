package load

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/wire"
)

// means are what a client's chains share.
type means struct {
	record *record.Writer
	tally  tally
	wire   *wire.Network
	flying sync.WaitGroup // of the requests whose answers are not yet on record
	// crowds is 1, and one more for each ratePerCrowd. What wallets may do at once is bounded for each.
	crowds int
}

const ratePerCrowd = 500

// chain is the client's view of one chain, shared by its wallets there.
type chain struct {
	Chain
	*means
	endpoint  endpoint // its gateway
	roads     roads
	entrances entrances
	silences  silences
	searches  chan struct{} // holds a token for each search for a gap
	bounces   atomic.Int64  // how often a block has turned a payment away

	mu      sync.Mutex
	awaited map[record.Hash]*signing
	read    atomic.Pointer[readPoint] // changed under mu. Thousands of wallets look at it after each block.
}

type readPoint struct {
	seen  position      // the last block read, and a node that has it
	moved chan struct{} // closed when that changes
}

func newChain(cfg Chain, m *means) *chain {
	c := &chain{
		Chain: cfg, means: m, endpoint: newEndpoint("", cfg.RPC), roads: roads{open: map[string]*road{}},
		searches: make(chan struct{}, m.crowds*searchesPerCrowd), silences: silences{crowds: m.crowds},
		awaited: map[record.Hash]*signing{},
	}
	c.read.Store(&readPoint{moved: make(chan struct{})})
	return c
}

// position returns how far the client has read, and a channel that is closed when that changes.
func (c *chain) position() (position, <-chan struct{}) {
	read := c.read.Load()
	return read.seen, read.moved
}

func (c *chain) advance(to position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if to != c.read.Load().seen {
		close(c.read.Swap(&readPoint{to, make(chan struct{})}).moved)
	}
}

// await records a transaction, and starts looking for it in blocks.
func (c *chain) await(s *signing) {
	p := s.payment
	tx := &record.Tx{Bytes: s.bytes, Kind: p.kind, Due: p.due, Fixed: p.fixed}
	if first := p.signings[0]; first != s {
		tx.Replaces = first.hash
	}
	c.record.Write(record.Entry{Chain: c.ID, Tx: tx})
	c.expect(s)
}

func (c *chain) expect(s *signing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited[s.hash] = s
}

func (c *chain) awaiting(hash record.Hash) *signing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.awaited[hash]
}

// included deals with a payment found in a block. One that was turned away there, as when it stands ahead
// of its predecessor, has not even spent its sequence number: it is not saved, and to its sender that is a refusal.
func (c *chain) included(s *signing, in position, r result, arrived time.Time) {
	p, now, code := s.payment, time.Now(), r.Code
	if r.wrongSequence() || c.RefusesInBlocks && r.turnedAway() {
		if p.fixed {
			return // its wallet has had its one reply
		}
		log := fmt.Sprintf("turned away in block %d: %s", in.height, r.Log)
		c.attempted(s, in.node, record.Attempt{Sent: now, Reply: record.Refused, Code: code, Codespace: r.Codespace, Log: log})
		p.bounced.Store(true)
		c.bounces.Add(1)
		return
	}
	late := p.offered.Sub(p.due) + time.Duration(p.late.Load()) + now.Sub(arrived)
	c.record.Write(record.Entry{At: now, Chain: c.ID, Node: in.node, Saved: &record.Saved{Tx: s.hash, Height: in.height, Code: code, Late: late, Queued: p.queued.Load()}})
	p.savedAt.Store(in.height)
	if code != 0 && p.failed != nil {
		p.failed()
	}
	if p.fixed {
		p.saved()
	} else {
		c.tally.saved(p.kind, now.Sub(p.due))
	}
	hashes := p.hashes()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, hash := range hashes {
		delete(c.awaited, hash)
	}
}
