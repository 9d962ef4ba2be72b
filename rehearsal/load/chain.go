package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"changeover/audit/record"
)

// payment is a signed transaction on its way into a block.
type payment struct {
	bytes  []byte
	hash   record.Hash
	kind   record.TxKind
	due    time.Time
	failed func() // if set, is called when the payment is saved but did not succeed

	savedAt atomic.Int64 // the height of its block, once the client has read that
	bounced atomic.Bool  // a block turned it away, and the wallet has yet to send it again
	refused atomic.Bool  // ever

	delivery delivery // only its wallet's goroutine uses it
}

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
	awaited map[record.Hash]*payment
	seen    position      // the last block read, and a node that has it
	moved   chan struct{} // closed when seen changes
}

func newChain(cfg Chain, writer *record.Writer, t *tally) *chain {
	return &chain{
		Chain: cfg, endpoint: newEndpoint(cfg.RPC), record: writer, tally: t, searches: make(chan struct{}, maxSearches),
		awaited: map[record.Hash]*payment{}, moved: make(chan struct{}),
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

// await records a payment, and starts looking for it in blocks.
func (c *chain) await(p *payment) {
	c.record.Write(record.Entry{Chain: c.ID, Tx: &record.Tx{Bytes: p.bytes, Kind: p.kind, Due: p.due}})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited[p.hash] = p
}

func (c *chain) awaiting(hash record.Hash) *payment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.awaited[hash]
}

// included deals with a payment found in a block. One that was turned away there, as when it stands ahead
// of its predecessor, has not even spent its sequence number: it is not saved, and to its sender that is a refusal.
func (c *chain) included(p *payment, in position, r result) {
	now, code := time.Now(), r.Code
	if r.wrongSequence() || c.RefusesInBlocks && r.turnedAway() {
		log := fmt.Sprintf("turned away in block %d: %s", in.height, r.Log)
		c.attempted(p, in.node, record.Attempt{Sent: now, Reply: record.Refused, Code: code, Codespace: r.Codespace, Log: log})
		p.bounced.Store(true)
		return
	}
	c.record.Write(record.Entry{At: now, Chain: c.ID, Node: in.node, Saved: &record.Saved{Tx: p.hash, Height: in.height, Code: code}})
	p.savedAt.Store(in.height)
	if code != 0 && p.failed != nil {
		p.failed()
	}
	c.tally.saved(p.kind, now.Sub(p.due))
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.awaited, p.hash)
}

// broadcast offers payments to one node, in order, and records and returns what came of each.
func (c *chain) broadcast(ctx context.Context, node string, payments []*payment) []record.Reply {
	calls := make([]params, len(payments))
	for i, p := range payments {
		calls[i] = params{"tx": p.bytes}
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
		attempt.Sent, outcomes[i] = sent, attempt.Reply
		c.attempted(p, node, attempt)
	}
	c.silences.note(node, outcomes[0] == record.NoReply, time.Now())
	return outcomes
}

func (c *chain) attempted(p *payment, node string, attempt record.Attempt) {
	attempt.Tx = p.hash
	c.record.Write(record.Entry{Chain: c.ID, Node: node, Attempt: &attempt})
	if attempt.Reply == record.Refused && !p.refused.Swap(true) {
		c.tally.refused(p.kind)
	}
}
