package main

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// An account's payments all take one lane, to one node.
	lanesPerNode = 2
	offerEvery   = 10 * time.Millisecond
	retryAfter   = 250 * time.Millisecond
	// requestsPerLane keeps the load within its limit on open files. What falls due meanwhile goes in longer batches.
	requestsPerLane = 4000
	// With no rate given, the load keeps this many seconds' payments waiting, and at least so many.
	backlogSeconds, leastBacklog = 3, 3000
)

// sender offers payments, and sends again those that are refused.
type sender struct {
	ledger  *ledger
	nodes   []rpc
	batch   int
	inOrder bool
	by      way // nil for the RPC

	mu       sync.Mutex
	refusals int
	why      error
}

func newSender(ledger *ledger, nodes []rpc, batch int, inOrder bool) *sender {
	return &sender{ledger: ledger, nodes: nodes, batch: batch, inOrder: inOrder}
}

// offer keeps to the rate whatever the nodes answer. A rate of 0 is as fast as they commit.
func (s *sender) offer(ctx context.Context, load *traffic, plan schedule) {
	lanes := make([]chan [][]byte, lanesPerNode*len(s.nodes))
	for i := range lanes {
		lanes[i] = make(chan [][]byte, len(load.orders))
		go s.drive(ctx, lanes[i], s.nodes[i%len(s.nodes)])
	}
	began := time.Now()
	for next := 0; next < len(load.orders) && wait.Sleep(ctx, offerEvery); {
		var until int
		if plan.rate == 0 { // a block's worth is not sent all at once
			backlog := max(leastBacklog, int(backlogSeconds*s.ledger.rate()))
			until = min(s.ledger.last().total+backlog, next+backlog/100)
		} else {
			until = sort.Search(len(load.orders), func(i int) bool { return plan.due(i) > time.Since(began) })
		}
		shares := make([][][]byte, len(lanes))
		for due := time.Now(); next < min(until, len(load.orders)); next++ {
			if plan.rate > 0 {
				due = began.Add(plan.due(next))
			}
			s.ledger.offered(due)
			lane := load.orders[next].sender % uint64(len(lanes))
			shares[lane] = append(shares[lane], s.ledger.txs[next])
		}
		for lane, txs := range shares {
			if len(txs) > 0 {
				lanes[lane] <- txs
			}
		}
	}
}

// drive waits for each answer only if the node needs that to keep an account's payments in order.
func (s *sender) drive(ctx context.Context, lane <-chan [][]byte, node rpc) {
	underWay := make(chan struct{}, requestsPerLane)
	for {
		select {
		case <-ctx.Done():
			return
		case txs := <-lane:
			for range len(lane) {
				txs = append(txs, <-lane...)
			}
			for request := range slices.Chunk(txs, s.batch) {
				if s.inOrder {
					s.deliver(ctx, node, request)
				} else {
					underWay <- struct{}{}
					go func() {
						s.deliver(ctx, node, request)
						<-underWay
					}()
				}
			}
		}
	}
}

func (s *sender) deliver(ctx context.Context, node rpc, txs [][]byte) {
	for len(txs) > 0 {
		refused, why := s.broadcast(ctx, node, txs)
		if len(refused) == 0 || !wait.Sleep(ctx, retryAfter) {
			return
		}
		s.mu.Lock()
		s.refusals, s.why = s.refusals+len(refused), why
		s.mu.Unlock()
		txs = slices.DeleteFunc(refused, s.ledger.isCommitted)
	}
}

func (s *sender) broadcast(ctx context.Context, node rpc, txs [][]byte) (refused [][]byte, why error) {
	if s.by == nil {
		return node.broadcast(ctx, txs, s.inOrder)
	}
	if why = s.by(ctx, txs[0]); why != nil {
		refused = txs
	}
	return refused, why
}

func (s *sender) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusals == 0 {
		return "no refusals"
	}
	return fmt.Sprintf("%d refusals (the last: %.200v)", s.refusals, s.why)
}
