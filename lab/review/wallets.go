package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	walletPatience = 90 * time.Second // longer than a node may hold an answer
	pollFor        = time.Minute      // as CosmJS does
	pollEvery      = time.Second      // CosmJS takes 3 s, and so meets fewer of a node's races

	accountsPerNode = 24
	paymentsEach    = 2000
	paymentGas      = 200_000
	largestPayment  = 100
	gasPerOutput    = 40_000
)

// outcome is what a wallet may conclude from the answer to a broadcast.
type outcome int

const (
	yes        outcome = iota
	refused            // with a code
	turnedAway         // with an error, which by the documents means that it was not kept
	unsent
	unknown
)

func outcomeOf(x exchange) outcome {
	var result coretypes.ResultBroadcastTx
	switch answered := x.into(&result); {
	case answered && result.Code == 0:
		return yes
	case answered:
		return refused
	case x.Down:
		return unsent
	case x.Error == "" || strings.Contains(x.Error, "may still take effect"):
		return unknown
	default:
		return turnedAway
	}
}

// fund makes the accounts, and returns the height from which they exist.
func (v *visit) fund(ctx context.Context, l line) (int64, error) {
	secret, err := hd.Secp256k1.Derive()(v.Mnemonic, "", sdk.FullFundraiserPath)
	if err != nil {
		return 0, err
	}
	guest := v.accountOf(&secp256k1.PrivKey{Key: secret})
	v.payee = v.accountOf(secp256k1.GenPrivKey()).address
	count, each := accountsPerNode*len(v.Nodes), paymentsEach*(v.fee(paymentGas)+largestPayment)
	v.fresh = make(chan account, count)
	defer close(v.fresh)
	msg := &banktypes.MsgMultiSend{Inputs: []banktypes.Input{{Address: guest.address, Coins: v.coins(each * int64(count))}}}
	for range count {
		a := v.accountOf(secp256k1.GenPrivKey())
		v.fresh <- a
		msg.Outputs = append(msg.Outputs, banktypes.Output{Address: a.address, Coins: v.coins(each)})
	}
	if !l.refresh(ctx, &guest) {
		return 0, errors.New("the mnemonic's account was not found")
	}
	signed := v.sign(guest, msg, uint64(paymentGas+gasPerOutput*count))
	if x := l.broadcast(ctx, signed); outcomeOf(x) != yes {
		return 0, fmt.Errorf("no yes: %s%s%s", x.Result, x.Error, x.Silence)
	}
	saved := poll(ctx, l, hashOf(signed))
	if saved == nil || saved.TxResult.IsErr() {
		return 0, fmt.Errorf("not saved, or failed: %v", saved)
	}
	return saved.Height, nil
}

// eachAccount gives a wallet a new account whenever it loses track of a payment. So no payment
// ever has a rival with the same sequence, which could hide its loss or excuse a refusal.
func (v *visit) eachAccount(ctx context.Context, pay func(account)) {
	for a := range v.fresh {
		if pay(a); ctx.Err() != nil {
			return
		}
	}
}

func (v *visit) pay(ctx context.Context, l line, a account) (hash string, _ outcome) {
	signed := v.sign(a, &banktypes.MsgSend{FromAddress: a.address, ToAddress: v.payee, Amount: v.coins(1 + rand.Int64N(largestPayment))}, paymentGas)
	result := outcomeOf(l.broadcast(ctx, signed))
	if result == yes {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.sent = append(v.sent, hashOf(signed))
	}
	return hashOf(signed), result
}

// payLoyally does what CosmJS does: it asks its node for the sequence, sends, and polls. It returns when it has lost track.
func (v *visit) payLoyally(ctx context.Context, n node, a account) {
	l := line{v.recorder, n, loyal, walletPatience}
	for paid := 0; paid < paymentsEach && ctx.Err() == nil; {
		if l.refresh(ctx, &a) {
			hash, result := v.pay(ctx, l, a)
			if result == unknown || result == yes && poll(ctx, l, hash) == nil {
				return
			} else if result == yes {
				paid++
				continue
			}
		}
		sleep(ctx, 500*time.Millisecond)
	}
}

// poll gives up at the first error, as CosmJS does.
func poll(ctx context.Context, l line, hash string) *coretypes.ResultTx {
	for began := time.Now(); time.Since(began) < pollFor && sleep(ctx, pollEvery/2+rand.N(pollEvery)); {
		var result coretypes.ResultTxSearch
		if !l.search(ctx, hash).into(&result) {
			break
		} else if len(result.Txs) > 0 {
			return result.Txs[0]
		}
	}
	return nil
}

// payRoaming counts its own sequence, and sends the next payment to any node as soon as it has a yes.
// It returns when it has lost track, or is refused so often that an earlier payment must have been lost.
func (v *visit) payRoaming(ctx context.Context, a account) {
	anyNode := func() line { return line{v.recorder, v.Nodes[rand.N(len(v.Nodes))], roamer, walletPatience} }
	for !anyNode().refresh(ctx, &a) {
		if !sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	for refusals := 0; refusals < 20 && a.sequence < paymentsEach && sleep(ctx, rand.N(400*time.Millisecond)); {
		switch _, result := v.pay(ctx, anyNode(), a); result {
		case yes:
			a.sequence, refusals = a.sequence+1, 0
		case refused:
			refusals++
		case unknown:
			return
		}
	}
}
