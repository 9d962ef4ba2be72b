package load

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

const (
	// fixedReplyLimit is how long a fixed wallet waits for its node to answer.
	fixedReplyLimit = 30 * time.Second
	// fixedLinger is how long a payment that may yet be saved keeps the load's client from leaving.
	fixedLinger = 10 * time.Second
)

// fixedWallets are wallets that know nothing of changeovers or gateways. Each uses one node, and sends
// each payment once, whatever comes of it.
//
// A wallet makes one payment at a time, and takes the next sequence number only when it has seen
// that payment in a block. So one lost payment cannot spoil later ones, and a payment that is refused or
// lost says something about the node, and not about its sender. The load stays open because there are many.
type fixedWallets struct {
	chain    *chain
	signerOf func(account uint64) *signer
	nodes    *directory

	mu sync.Mutex
	// idle wallets have no payment that could still take effect. Those that are waiting have. The longest there is first.
	idle, waiting *list.List
	payments      int
}

type fixedWallet struct {
	account  uint64 // in the population
	sequence uint64
	node     *Node    // nil until its first payment
	pending  *payment // while it is waiting
	place    *list.Element
}

func newFixedWallets(cfg Config, home *chain, signerOf func(account uint64) *signer) *fixedWallets {
	f := &fixedWallets{chain: home, signerOf: signerOf, nodes: newDirectory(cfg.Fixed), idle: list.New(), waiting: list.New()}
	for i := uint64(cfg.Shard); i < cfg.Fixed.Wallets; i += uint64(cfg.Shards) {
		w := &fixedWallet{account: cfg.Accounts + i}
		w.place = f.idle.PushBack(w)
	}
	return f
}

// pay returns once the payment's fate is known, or it has waited long enough to learn it.
func (f *fixedWallets) pay(ctx context.Context, i intent) {
	p, saved := &payment{intent: i}, make(chan struct{})
	w, node := f.take(p)
	p.fixed, p.saved = true, sync.OnceFunc(func() { f.settle(w, p, p.sequence+1); close(saved) })
	s, err := f.sign(w, p)
	if err != nil {
		slog.Error("cannot sign a payment", "chain", f.chain.ID, "error", err)
		return
	}
	f.chain.await(s)
	attempt, mayBeSaved := f.send(ctx, node, s)
	f.chain.attempted(s, node.Name, attempt)
	if !mayBeSaved {
		f.settle(w, p, p.sequence)
		return
	}
	select {
	case <-saved:
	case <-time.After(fixedLinger):
	case <-ctx.Done():
	}
}

// take gives a payment to the wallet that has been idle for longest. If none is idle, the one that has waited
// longest gives up, and signs with the same sequence number again, as its owner would.
func (f *fixedWallets) take(p *payment) (*fixedWallet, *Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	from := f.idle
	if from.Len() == 0 {
		from = f.waiting
	}
	w := from.Remove(from.Front()).(*fixedWallet)
	w.pending, w.place = p, f.waiting.PushBack(w)
	w.node = f.nodes.choose(w.node)
	f.payments++
	// Without the memo, two payments could be the same bytes.
	p.sequence, p.style.Memo = w.sequence, fmt.Sprint(p.style.Memo, "payment ", f.payments)
	return w, w.node
}

// settle notes that a payment can no longer take effect, and what the account's sequence is at least.
func (f *fixedWallets) settle(w *fixedWallet, p *payment, sequence uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	w.sequence = max(w.sequence, sequence)
	if w.pending == p || w.pending != nil && w.pending.sequence < w.sequence {
		f.waiting.Remove(w.place)
		w.pending, w.place = nil, f.idle.PushBack(w)
	}
}

func (f *fixedWallets) sign(w *fixedWallet, p *payment) (*signing, error) {
	p.signer = f.signerOf(w.account)
	return p.sign()
}

func (f *fixedWallets) send(ctx context.Context, node *Node, s *signing) (attempt record.Attempt, mayBeSaved bool) {
	sent := time.Now()
	s.payment.late.Add(int64(sent.Sub(s.payment.offered)))
	reply, err := sendOnce(ctx, node.RPC, s.bytes)
	if err != nil {
		failure, _ := errors.AsType[*net.OpError](err)
		return record.Attempt{Sent: sent, Reply: record.NoReply, Log: err.Error()}, failure == nil || failure.Op != "dial"
	}
	attempt = readReply(reply)
	attempt.Sent = sent
	if attempt.Code != 0 {
		attempt.Reply = record.RefusedFinal
	} else if attempt.Reply == record.Duplicate { // to this wallet, one RPC error is like another
		attempt.Reply = record.Refused
	}
	return attempt, attempt.Reply != record.RefusedFinal
}

// sendOnce dials afresh. Wallets share no connection, and one that a restarted node has closed must not count as its error.
func sendOnce(ctx context.Context, address string, tx []byte) (reply rpctypes.RPCResponse, err error) {
	deadline := time.Now().Add(fixedReplyLimit)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := jsonrpc.Dial(ctx, address)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	answer, err := conn.Broadcast(deadline, false, tx)
	if err != nil {
		return reply, err
	}
	replies, err := jsonrpc.ParseReplies(answer, 1)
	if err != nil {
		return reply, err
	}
	return replies[0], nil
}
