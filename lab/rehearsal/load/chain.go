package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/changeover/lab/audit/record"
)

// chain is the client's view of one chain, shared by its wallets there.
type chain struct {
	Chain
	endpoint  endpoint
	record    *record.Writer
	tally     *tally
	entrances entrances
	silences  silences
	searches  chan struct{} // holds a token for each search for a gap

	mu      sync.Mutex
	awaited map[record.Hash]*signing
	seen    position      // the last block read, and a node that has it
	moved   chan struct{} // closed when seen changes
}

func newChain(cfg Chain, writer *record.Writer, t *tally) *chain {
	return &chain{
		Chain: cfg, endpoint: newEndpoint(cfg.RPC), record: writer, tally: t, searches: make(chan struct{}, maxSearches),
		awaited: map[record.Hash]*signing{}, moved: make(chan struct{}),
	}
}

// position returns how far the client has read, and a channel that is closed when that changes.
func (c *chain) position() (position, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen, c.moved
}

func (c *chain) advance(to position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if to != c.seen {
		c.seen = to
		close(c.moved)
		c.moved = make(chan struct{})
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
func (c *chain) included(s *signing, in position, r result) {
	p, now, code := s.payment, time.Now(), r.Code
	if r.wrongSequence() || c.RefusesInBlocks && r.turnedAway() {
		if p.fixed {
			return // its wallet has had its one reply
		}
		log := fmt.Sprintf("turned away in block %d: %s", in.height, r.Log)
		c.attempted(s, in.node, record.Attempt{Sent: now, Reply: record.Refused, Code: code, Codespace: r.Codespace, Log: log})
		p.bounced.Store(true)
		return
	}
	c.record.Write(record.Entry{At: now, Chain: c.ID, Node: in.node, Saved: &record.Saved{Tx: s.hash, Height: in.height, Code: code}})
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

// broadcast offers payments to one node, in order, and records and returns what came of each.
func (c *chain) broadcast(ctx context.Context, node string, payments []*payment) []record.Reply {
	txs, calls := make([]*signing, len(payments)), make([]params, len(payments))
	for i, p := range payments {
		txs[i] = p.toSend()
		calls[i] = params{"tx": txs[i].bytes}
	}
	sent := time.Now()
	replies, err := c.endpoint.batch(ctx, only(node), "broadcast_tx_sync", calls...)
	outcomes := make([]record.Reply, len(payments))
	for i, p := range payments {
		var attempt record.Attempt
		if err != nil {
			attempt = record.Attempt{Reply: record.NoReply, Log: err.Error()}
		} else {
			attempt = readReply(replies[i])
		}
		if attempt.Code != 0 && p.giveUpOn(txs[i], c.await) {
			attempt.Reply = record.RefusedFinal
		}
		attempt.Sent, outcomes[i] = sent, attempt.Reply
		c.attempted(txs[i], node, attempt)
	}
	c.silences.note(node, outcomes[0] == record.NoReply, time.Now())
	return outcomes
}

func (c *chain) attempted(s *signing, node string, attempt record.Attempt) {
	attempt.Tx = s.hash
	c.record.Write(record.Entry{Chain: c.ID, Node: node, Attempt: &attempt})
	refused := attempt.Reply == record.Refused || attempt.Reply == record.RefusedFinal
	if p := s.payment; refused && !p.fixed && !p.refused.Swap(true) {
		c.tally.refused(p.kind)
	}
}
