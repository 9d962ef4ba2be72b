package load

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
	"example.org/changeover/lab/rehearsal/scenario"
)

const (
	// notKept is in every answer that says that the call has shown its bytes to nobody.
	notKept = "has not kept the transaction"
	// mostRequests keeps the crowd within the process's descriptors. What falls due beyond that is counted as unsent.
	mostRequests = 4000
	// crowdPause is how long a wallet waits before it sends again what may have been admitted.
	crowdPause = time.Second
)

// Overload describes a crowd that comes on top of the load. Its zero value is none.
type Overload struct {
	scenario.Overload
	// First is its first account in the population.
	First uint64 `json:"first"`
}

// A crowd is wallets that each have one payment ready, and give up when that is refused. So what they offer does not depend on the
// answers. A wallet offers the same bytes when its turn comes again, since to sign for every offer would take more cores than the chain has.
//
// Only an offer that a node may have kept is on record, as a payment that fell due then. Refusals are counted.
type crowd struct {
	Overload
	client   *client
	doors    crowdRoads
	idle     chan *crowdWallet // the longest idle first
	requests sync.WaitGroup
	underway atomic.Int64

	mu     sync.Mutex
	counts record.Overload
	blocks []crowdBlock
}

type crowdWallet struct {
	signer *signer
	next   *signing
	// refusal is the answer to its last offer, and refusedBy who gave that, unless that offer was admitted.
	refusal   record.Attempt
	refusedBy string
}

// newCrowd returns nil if the shard has none.
func newCrowd(c *client) *crowd {
	if c.cfg.Overload.Times == 0 || c.cfg.Shard != 0 {
		return nil
	}
	crowd := &crowd{Overload: c.cfg.Overload, client: c, idle: make(chan *crowdWallet, c.cfg.Overload.Wallets)}
	crowd.doors = crowdRoads{chain: c.home, addresses: crowd.Addresses, idle: map[string][]idleConn{}}
	for i := range uint64(crowd.Wallets) {
		own := newAccount(&c.home.Chain, c.population.Key(crowd.First+i))
		crowd.prepare(&crowdWallet{signer: &signer{chain: &c.home.Chain, number: crowd.First + i + c.cfg.firstUser(), account: func() *account { return own }}})
	}
	return crowd
}

// prepare signs a wallet's next payment, and has it wait for its turn.
func (c *crowd) prepare(w *crowdWallet) {
	const payees = 10_000
	draws := rand.New(rand.NewPCG(w.signer.number, w.signer.sequence))
	i := c.client.localIntent(order{kind: record.Payment, recipient: draws.Uint64N(min(payees, c.client.cfg.Accounts)), amount: 1 + draws.Int64N(maxAmount)})
	var err error
	if w.next, err = w.signer.next(i); err != nil {
		slog.Error("cannot sign a payment", "error", err)
		return
	}
	p := w.next.payment
	p.fixed, p.saved = true, func() { c.noteSaved(p.savedAt.Load()) } // so that it is no part of the load's own tally
	w.refusedBy = ""
	c.client.home.expect(w.next)
	c.idle <- w
}

// run measures the chain's capacity unless that is given, rests, and overloads the chain. It returns once every offer has had its answer.
func (c *crowd) run(offering, sending context.Context) {
	began, capacity := time.Now(), c.Capacity
	if capacity == 0 {
		capacity = c.measure(offering, sending)
	}
	wait.Sleep(offering, time.Until(began.Add(c.Begins())))
	c.requests.Wait()
	c.counts = record.Overload{Capacity: capacity, Rate: capacity*c.Times - c.client.cfg.Rate, From: time.Now()}
	every := time.Duration(float64(c.Batch) / c.counts.Rate * float64(time.Second))
	for due, end := c.counts.From, c.counts.From.Add(c.For); every > 0 && due.Before(end) && offering.Err() == nil; due = due.Add(every) {
		if early := time.Until(due); early > 0 {
			wait.Sleep(offering, max(early, leastSleep))
		}
		c.offer(sending, due, nil)
	}
	to := time.Now()
	c.requests.Wait()
	c.doors.close()
	c.counts.To = to
	home := c.client.home
	home.record.Write(record.Entry{Chain: home.ID, Overload: &c.counts})
	for range len(c.idle) { // the audit holds these to their refusals
		if w := <-c.idle; w.refusedBy != "" {
			c.enter(w, w.refusal.Sent, true)
			home.attempted(w.next, w.refusedBy, w.refusal)
		}
	}
}

// offer sends one request, and does not wait. answered may be nil.
func (c *crowd) offer(ctx context.Context, due time.Time, answered func(refused bool)) (sent bool) {
	sent = len(c.idle) >= c.Batch && c.underway.Load() < mostRequests
	c.count(func(counts *record.Overload) {
		if counts.Offered += c.Batch; !sent {
			counts.Unsent += c.Batch
		}
	})
	if !sent {
		return false
	}
	batch := make([]*crowdWallet, c.Batch)
	for i := range batch {
		batch[i] = <-c.idle
		batch[i].next.payment.due, batch[i].next.payment.offered = due, time.Now()
	}
	c.underway.Add(1)
	c.requests.Go(func() {
		refused := c.send(ctx, batch, due)
		if c.underway.Add(-1); answered != nil {
			answered(refused)
		}
	})
	return true
}

// send reports whether any was refused.
func (c *crowd) send(ctx context.Context, batch []*crowdWallet, due time.Time) (refused bool) {
	node, attempts := c.attempt(ctx, batch)
	waited, refusals := time.Since(due), 0
	var open []*crowdWallet
	for i, w := range batch {
		if attempts[i].Code == 0 && strings.Contains(attempts[i].Log, notKept) {
			w.refusal, w.refusedBy, refusals = attempts[i], node, refusals+1
			c.idle <- w
			continue
		}
		c.enter(w, due, false)
		if c.client.home.attempted(w.next, node, attempts[i]); gotThrough(attempts[i].Reply) {
			c.prepare(w)
		} else {
			open = append(open, w)
		}
	}
	c.count(func(counts *record.Overload) { counts.AddRefusals(refusals, waited) })
	c.insist(ctx, open)
	return refusals > 0
}

// insist is for payments whose outcome is open. Their wallets send them until they are committed.
func (c *crowd) insist(ctx context.Context, open []*crowdWallet) {
	for len(open) > 0 && wait.Sleep(ctx, crowdPause) {
		node, attempts := c.attempt(ctx, open)
		var left []*crowdWallet
		for i, w := range open {
			if c.client.home.attempted(w.next, node, attempts[i]); attempts[i].Reply == record.Accepted || w.next.payment.savedAt.Load() > 0 {
				c.prepare(w)
			} else {
				left = append(left, w)
			}
		}
		open = left
	}
}

func (c *crowd) attempt(ctx context.Context, batch []*crowdWallet) (node string, attempts []record.Attempt) {
	txs, sent := make([][]byte, len(batch)), time.Now()
	for i, w := range batch {
		txs[i] = w.next.bytes
	}
	attempts = make([]record.Attempt, len(batch))
	node, err := c.doors.broadcast(ctx, txs, func(answer []byte) error {
		if bytes.Count(answer, []byte(notKept)) == len(batch) && len(batch) > 1 { // which spares reading all but the first
			answer, batch = answer[1:bytes.Index(answer, []byte("}}"))+2], batch[:1]
		}
		replies, err := jsonrpc.ParseReplies(answer, len(batch))
		for i := range replies {
			attempts[i] = readReply(replies[i])
		}
		return err
	})
	for i := range attempts {
		if err != nil {
			attempts[i] = record.Attempt{Reply: record.NoReply, Log: err.Error()}
		} else if i >= len(batch) {
			attempts[i] = attempts[0]
		}
		attempts[i].Sent = sent
	}
	return node, attempts
}

// enter puts a wallet's payment on record. One that is final is never sent again.
func (c *crowd) enter(w *crowdWallet, due time.Time, final bool) {
	home := c.client.home
	home.record.Write(record.Entry{Chain: home.ID, Tx: &record.Tx{Bytes: w.next.bytes, Kind: record.Payment, Due: due, Fixed: final}})
}

func (c *crowd) count(change func(*record.Overload)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.counts)
}
