package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	walletPatience = 90 * time.Second // longer than a node may hold an answer
	pollFor        = time.Minute      // as CosmJS does
	pollEvery      = time.Second      // CosmJS takes 3 s, and so meets fewer of a node's races

	accountsPerNode = 32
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

// leftOpen matches the errors after which a transaction may take effect, or may have.
var leftOpen = regexp.MustCompile(`may still take effect|timed out waiting|may have been saved|a copy of the transaction`)

// checkOf returns the code and log with which a node took or refused a broadcast, if it gave any.
func checkOf(x exchange) (code uint32, log string, answered bool) {
	if x.Method == byCommit {
		var result coretypes.ResultBroadcastTxCommit
		answered = x.into(&result)
		return result.CheckTx.Code, result.CheckTx.Log, answered
	}
	var result coretypes.ResultBroadcastTx
	answered = x.into(&result)
	return result.Code, result.Log, answered
}

func outcomeOf(x exchange) outcome {
	switch code, _, answered := checkOf(x); {
	case answered && code == 0:
		return yes
	case answered:
		return refused
	case x.Down:
		return unsent
	case x.Error == "" || leftOpen.MatchString(x.Error):
		return unknown
	default:
		return turnedAway
	}
}

// fund makes the accounts, and returns the height from which they all exist.
func (v *visit) fund(ctx context.Context, l line) (height int64, err error) {
	secret, err := hd.Secp256k1.Derive()(v.Mnemonic, "", sdk.FullFundraiserPath)
	if err != nil {
		return 0, err
	}
	guest := v.accountOf(&secp256k1.PrivKey{Key: secret})
	v.payee = v.accountOf(secp256k1.GenPrivKey()).address
	if !l.refresh(ctx, &guest) {
		return 0, errors.New("the mnemonic's account was not found")
	}
	if v.small, _, err = v.open(ctx, l, guest, smallAccounts, v.smallFunds()); err != nil {
		return 0, err
	}
	guest.sequence++
	v.fresh, height, err = v.open(ctx, l, guest, accountsPerNode*len(v.Nodes), paymentsEach*(v.fee(paymentGas)+largestPayment))
	return height, err
}

// open funds some accounts in one transaction.
func (v *visit) open(ctx context.Context, l line, guest account, count int, each int64) (chan account, int64, error) {
	accounts := make(chan account, count)
	defer close(accounts)
	msg := &banktypes.MsgMultiSend{Inputs: []banktypes.Input{{Address: guest.address, Coins: v.coins(each * int64(count))}}}
	for range count {
		a := v.accountOf(secp256k1.GenPrivKey())
		accounts <- a
		msg.Outputs = append(msg.Outputs, banktypes.Output{Address: a.address, Coins: v.coins(each)})
	}
	signed := v.sign(guest, msg, uint64(paymentGas+gasPerOutput*count))
	if x := l.send(ctx, bySync, signed); outcomeOf(x) != yes {
		return nil, 0, fmt.Errorf("no yes: %s%s%s", x.Result, x.Error, x.Silence)
	}
	saved := poll(ctx, l, hashOf(signed))
	if saved == nil || saved.TxResult.IsErr() {
		return nil, 0, fmt.Errorf("not saved, or failed: %v", saved)
	}
	return accounts, saved.Height, nil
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

func (v *visit) transfer(a account, to string, amount int64) cmttypes.Tx {
	return v.sign(a, &banktypes.MsgSend{FromAddress: a.address, ToAddress: to, Amount: v.coins(amount)}, paymentGas)
}

func (v *visit) payment(a account) cmttypes.Tx {
	return v.transfer(a, v.payee, 1+rand.Int64N(largestPayment))
}

func (v *visit) pay(ctx context.Context, l line, way string, signed cmttypes.Tx) outcome {
	result := outcomeOf(l.send(ctx, way, signed))
	if result == yes && l.role != repeater {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.sent = append(v.sent, signed)
	}
	return result
}

func (v *visit) anyNode(r role) line {
	return line{v.recorder, v.Nodes[rand.N(len(v.Nodes))], r, walletPatience}
}

func anyWay() string { return ways[rand.N(len(ways))] }

// learn asks any node for an account's number and sequence, and reports whether it got them before ctx ended.
func (v *visit) learn(ctx context.Context, r role, a *account) bool {
	for l := v.anyNode(r); ; l = v.anyNode(r) {
		if l.patience = readerPatience; l.refresh(ctx, a) {
			return true
		} else if !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
}

// payLoyally does what CosmJS does: it asks its node for the sequence, sends, and polls. It returns when it has lost track.
func (v *visit) payLoyally(ctx context.Context, n node, a account) {
	l := line{v.recorder, n, loyal, walletPatience}
	for paid := 0; paid < paymentsEach && ctx.Err() == nil; {
		if l.refresh(ctx, &a) {
			signed := v.payment(a)
			result := v.pay(ctx, l, bySync, signed)
			if result == unknown || result == yes && poll(ctx, l, hashOf(signed)) == nil {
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
	if !v.learn(ctx, roamer, &a) {
		return
	}
	for refusals := 0; refusals < 20 && a.sequence < paymentsEach && sleep(ctx, rand.N(400*time.Millisecond)); {
		switch v.pay(ctx, v.anyNode(roamer), anyWay(), v.payment(a)) {
		case yes:
			a.sequence, refusals = a.sequence+1, 0
		case refused:
			refusals++
		case unknown:
			return
		}
	}
}
