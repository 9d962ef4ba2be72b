package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const (
	// Each sender's payments go down one lane, so that they arrive in order.
	lanes    = 16
	maxBatch = 100
	// A lane whose oldest payment has waited this long sends all that it has again, to the next node.
	resendAfter = 10 * time.Second
	pollEvery   = 100 * time.Millisecond
)

// client offers traffic on a schedule that waits for no reply, and notes what it sees saved.
// It never sends a saved payment again, so the loss of one cannot go unnoticed.
type client struct {
	*traffic
	nodes []remote

	mu      sync.Mutex
	unsaved map[[32]byte]time.Time // when each was due
	waits   []time.Duration        // of the saved
	blocks  []savedBlock

	setbacks     int // batches that were refused in part, or got no reply
	firstSetback error
}

type savedBlock struct {
	height int64
	hash   []byte
}

type dueOrder struct {
	order
	due time.Time
}

func newClient(payments *traffic, nodes ...remote) *client {
	return &client{traffic: payments, nodes: nodes, unsaved: map[[32]byte]time.Time{}}
}

// run returns once all that was offered is saved, or fails when that has taken longer than patience.
func (c *client) run(ctx context.Context, rate int, duration, patience time.Duration) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stop := context.WithTimeout(ctx, duration+patience)
	defer stop()
	from, _ := c.nodes[0].tip(ctx)
	workers.Go(func() { c.follow(ctx, max(from, 1)) })

	offered := int(duration.Seconds() * float64(rate))
	var queues [lanes]chan dueOrder
	for i := range queues {
		queues[i] = make(chan dueOrder, offered/2+1) // no lane gets half, so none holds the schedule up
		workers.Go(func() { c.drive(ctx, queues[i], i) })
	}
	began := time.Now()
	for i := 0; i < offered && ctx.Err() == nil; i++ {
		next := dueOrder{c.next(), began.Add(time.Duration(i) * time.Second / time.Duration(rate))}
		if ahead := time.Until(next.due); ahead > 0 {
			time.Sleep(ahead + 20*time.Millisecond) // one wake-up serves several
		}
		select {
		case queues[next.sender%lanes] <- next:
		case <-ctx.Done():
		}
	}
	for c.saved() < offered {
		if !wait.Sleep(ctx, pollEvery) {
			return fmt.Errorf("only %d of %d payments were saved", c.saved(), offered)
		}
	}
	return nil
}

func (c *client) saved() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waits)
}

type sentTx struct {
	cmttypes.Tx
	at time.Time
}

// drive sends one lane's payments. Only a block says that one is saved.
func (c *client) drive(ctx context.Context, queue <-chan dueOrder, node int) {
	var sent []sentTx
	flowing := true // after a refusal, later payments would only leave gaps in their senders' sequences
	review := time.NewTicker(time.Second)
	defer review.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-queue:
			first := len(sent)
			sent = append(sent, c.prepare(next))
			for range min(len(queue), maxBatch-1) {
				sent = append(sent, c.prepare(<-queue))
			}
			flowing = flowing && c.send(ctx, node, sent[first:])
		case <-review.C:
			sent = slices.DeleteFunc(sent, func(tx sentTx) bool { return c.isSaved(tx.Tx) })
			if len(sent) > 0 && (!flowing || time.Since(sent[0].at) > resendAfter) {
				node++
				flowing = c.send(ctx, node, sent)
			}
		}
	}
}

func (c *client) prepare(next dueOrder) sentTx {
	tx := next.sign(c.people)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved[sha256.Sum256(tx)] = next.due
	return sentTx{Tx: tx}
}

// send reports whether the node has taken them all.
func (c *client) send(ctx context.Context, node int, txs []sentTx) bool {
	for part := range slices.Chunk(txs, maxBatch) {
		for i := range part {
			part[i].at = time.Now()
		}
		if err := c.nodes[node%len(c.nodes)].broadcast(ctx, part); err != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.setbacks, c.firstSetback = c.setbacks+1, cmp.Or(c.firstSetback, err)
			return false
		}
	}
	return true
}

func (c *client) isSaved(tx cmttypes.Tx) bool {
	hash := sha256.Sum256(tx)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, unsaved := c.unsaved[hash]
	return !unsaved
}

// follow takes each block from whichever node will give it.
func (c *client) follow(ctx context.Context, height int64) {
	for node := 0; ctx.Err() == nil; {
		answer, err := c.nodes[node%len(c.nodes)].Block(ctx, &height)
		if err != nil || answer.Block == nil {
			node++
			wait.Sleep(ctx, pollEvery)
			continue
		}
		c.mu.Lock()
		c.blocks = append(c.blocks, savedBlock{height, answer.BlockID.Hash})
		for _, tx := range answer.Block.Txs {
			hash := sha256.Sum256(tx)
			if due, ours := c.unsaved[hash]; ours {
				c.waits = append(c.waits, time.Since(due))
				delete(c.unsaved, hash)
			}
		}
		c.mu.Unlock()
		height++
	}
}

// check holds a node to all that was seen saved: the same block at every height, and the state that follows from them.
func (c *client) check(ctx context.Context, node remote, patience time.Duration) error {
	last := c.blocks[len(c.blocks)-1].height
	if err := node.await(ctx, last+1, patience); err != nil {
		return err
	}
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	for _, block := range c.blocks {
		if block.height < status.SyncInfo.EarliestBlockHeight {
			continue // each later block names its hash
		}
		answer, err := node.Commit(ctx, &block.height)
		if err != nil {
			return err
		}
		if hash := answer.Hash(); !slices.Equal(hash, block.hash) {
			return fmt.Errorf("block %d was saved as %X, and is now %X", block.height, block.hash, hash)
		}
	}
	return c.verify(ctx, node.prover())
}

func (c *client) describeWaits() string {
	waits := slices.Sorted(slices.Values(c.waits))
	at := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() }
	text := fmt.Sprintf("waits of %.2f s at the median, %.2f s at p99 and %.2f s at worst; %d batches sent again", at(0.5), at(0.99), at(1), c.setbacks)
	if c.setbacks > 0 {
		text += fmt.Sprintf(" (first: %v)", c.firstSetback)
	}
	return text
}
