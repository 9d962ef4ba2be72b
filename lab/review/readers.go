package main

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	// Readers give up soon and ask again, so that a paused node wakes to a recent question.
	readerPatience = 3 * time.Second
	readEvery      = 250 * time.Millisecond
)

// follow reads every block that a node has, from a height on. If the node goes back, so does it.
func follow(ctx context.Context, l line, from int64) {
	for next := from; sleep(ctx, readEvery); {
		var status coretypes.ResultStatus
		if !l.call(ctx, "status", nil).into(&status) {
			continue
		}
		held := status.SyncInfo
		next = max(min(next, held.LatestBlockHeight+1), held.EarliestBlockHeight, from)
		// A long way back is read a little at a time, so that the node's height is still asked for.
		for last := min(held.LatestBlockHeight, next+10); next <= last && readBlock(ctx, l, next); {
			next++
		}
	}
}

func readBlock(ctx context.Context, l line, height int64) bool {
	at := strconv.FormatInt(height, 10)
	return l.call(ctx, "block", params{"height": at}).Result != nil &&
		l.call(ctx, "commit", params{"height": at}).Result != nil &&
		l.call(ctx, "validators", params{"height": at, "per_page": "100"}).Result != nil &&
		l.call(ctx, "block_results", params{"height": at}).Result != nil
}

func (v *visit) readBalances(ctx context.Context, l line) {
	for sleep(ctx, readEvery) {
		l.query(ctx, balanceQuery, &banktypes.QueryBalanceRequest{Address: v.payee, Denom: v.Denom})
	}
}

// lookUpPayments asks a node about payments that were sent to any node, in both of the ways that there are.
func (v *visit) lookUpPayments(ctx context.Context, l line) {
	for sleep(ctx, 2*readEvery) {
		if hash, ok := v.somePayment(); ok {
			l.call(ctx, "tx", params{"hash": base64.StdEncoding.EncodeToString(must(hex.DecodeString(hash)))})
			l.search(ctx, hash)
		}
	}
}

// somePayment draws from the last hundred or so half of the time, since those are what a lagging node lacks.
func (v *visit) somePayment() (hash string, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	among := v.sent
	if len(among) == 0 {
		return "", false
	} else if rand.N(2) == 0 {
		among = among[max(0, len(among)-128):]
	}
	return among[rand.N(len(among))], true
}
