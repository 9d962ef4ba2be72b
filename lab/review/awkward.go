package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// These wallets send the same bytes again, as the documents tell them to after an error. None does so after a yes,
// which could hide a loss, until it has seen them in a block.

const (
	smallAccounts = 300
	spenders      = 4
	resendAfter   = 500 * time.Millisecond
)

// smallFunds pays for four payments.
func (c chain) smallFunds() int64 { return 4 * (c.fee(paymentGas) + largestPayment) }

func (v *visit) startAwkward(ctx context.Context, clients *sync.WaitGroup) {
	repeat := func(r role, act func(account)) {
		for a := range v.small {
			if !sleep(ctx, rand.N(4*time.Second)) || !v.learn(ctx, r, &a) {
				return
			}
			act(a)
		}
	}
	for range spenders {
		clients.Go(func() {
			if rich, ok := <-v.fresh; ok && v.learn(ctx, patron, &rich) {
				repeat(spender, func(a account) { v.overspend(ctx, a, &rich) })
			}
		})
	}
	clients.Go(func() { repeat(jumper, func(a account) { v.jumpAhead(ctx, a) }) })
	clients.Go(func() { repeat(rival, func(a account) { v.signTwice(ctx, a) }) })
	clients.Go(func() { repeat(expiring, func(a account) { v.cutItFine(ctx, a) }) })
	clients.Go(func() { v.repeatWhatRan(ctx) })
}

// paySteadily keeps to one node and one way, and asks that node nothing. So it goes on paying while the node is cut off, or the chain has stalled.
func (v *visit) paySteadily(ctx context.Context, n node, way string, a account) {
	if !v.learn(ctx, steady, &a) {
		return
	}
	l := line{v.recorder, n, steady, walletPatience}
	for signed := v.payment(a); a.sequence < paymentsEach && sleep(ctx, resendAfter+rand.N(resendAfter)); {
		if v.pay(ctx, l, way, signed) == yes {
			a.sequence++
			signed = v.payment(a)
		}
	}
}

// try sends to any node that is up, by any way.
func (v *visit) try(ctx context.Context, r role, signed cmttypes.Tx) outcome {
	for {
		if result := v.pay(ctx, v.anyNode(r), anyWay(), signed); result != unsent || !sleep(ctx, resendAfter/10) {
			return result
		}
	}
}

// insist sends until it has a yes or a code.
func (v *visit) insist(ctx context.Context, r role, signed cmttypes.Tx) {
	for result := v.try(ctx, r, signed); result != yes && result != refused && sleep(ctx, resendAfter); {
		result = v.try(ctx, r, signed)
	}
}

// overspend empties an account, and pays twice more from it: at once, or when the first payment has run. Later the account is topped up.
func (v *visit) overspend(ctx context.Context, a account, rich *account) {
	v.insist(ctx, spender, v.transfer(a, v.payee, v.smallFunds()-v.fee(paymentGas)))
	var unpaid []cmttypes.Tx
	for range 2 {
		if rand.N(3) == 0 {
			sleep(ctx, rand.N(2*time.Second))
		}
		a.sequence++
		if signed := v.payment(a); v.try(ctx, spender, signed) != yes {
			unpaid = append(unpaid, signed)
		}
	}
	sleep(ctx, rand.N(12*time.Second))
	v.insist(ctx, patron, v.transfer(*rich, a.address, v.smallFunds()))
	rich.sequence++
	for _, signed := range unpaid {
		v.insist(ctx, spender, signed)
	}
}

// jumpAhead sends an account's second payment before its first: just before, or for longer than a node waits.
func (v *visit) jumpAhead(ctx context.Context, a account) {
	first := v.payment(a)
	a.sequence++
	second := v.payment(a)
	early := make(chan outcome, 1)
	go func() { early <- v.try(ctx, jumper, second) }()
	sleep(ctx, rand.N([]time.Duration{time.Second, 12 * time.Second}[rand.N(2)]))
	v.insist(ctx, jumper, first)
	if <-early != yes {
		v.insist(ctx, jumper, second)
	}
}

// signTwice sends two payments with one sequence, at once. Either may run, but not one that has had a code.
func (v *visit) signTwice(ctx context.Context, a account) {
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			sleep(ctx, rand.N(time.Second))
			v.insist(ctx, rival, v.payment(a))
		})
	}
	both.Wait()
}

// cutItFine sends a payment that expires about now, again and again.
func (v *visit) cutItFine(ctx context.Context, a account) {
	a.timeout = uint64(max(1, v.tip.Load()+rand.Int64N(4)))
	signed := v.payment(a)
	for range 8 {
		v.try(ctx, expiring, signed)
		sleep(ctx, rand.N(resendAfter))
	}
}

// repeatWhatRan sends a payment that one node has found in a block to another, which may lag or lack that block.
func (v *visit) repeatWhatRan(ctx context.Context) {
	for sleep(ctx, resendAfter/5) {
		var found coretypes.ResultTxSearch
		asked, told := v.anyNode(repeater), v.anyNode(repeater)
		asked.patience, told.patience = readerPatience, readerPatience
		if signed := v.somePayment(); signed != nil && asked.search(ctx, hashOf(signed)).into(&found) && len(found.Txs) > 0 {
			v.pay(ctx, told, anyWay(), signed)
		}
	}
}
