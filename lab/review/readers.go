package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	// Readers give up soon and ask again, so that a paused node wakes to a recent question.
	readerPatience = 3 * time.Second
	readEvery      = 250 * time.Millisecond
)

// follow reads every block that a node has, from a height on. If the node goes back, so does it.
func (v *visit) follow(ctx context.Context, l line, from int64) {
	for next := from; sleep(ctx, readEvery); {
		var status coretypes.ResultStatus
		if !l.call(ctx, "status", nil).into(&status) {
			continue
		}
		held := status.SyncInfo
		if held.LatestBlockHeight > v.tip.Load() {
			v.tip.Store(held.LatestBlockHeight)
		}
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
		if signed := v.somePayment(); signed != nil {
			l.call(ctx, "tx", params{"hash": base64.StdEncoding.EncodeToString(signed.Hash())})
			l.search(ctx, hashOf(signed))
		}
	}
}

// searchRanges counts the payee's payments in a few blocks: the newest, any, or the first, by a query with no lower bound.
func (v *visit) searchRanges(ctx context.Context, l line, from int64) {
	const span = 3
	for sleep(ctx, 8*readEvery) {
		tip := max(v.tip.Load(), from+span)
		last := []int64{tip, from + span + rand.Int64N(tip-from-span+1), from + span}[rand.N(3)]
		query := fmt.Sprintf("transfer.recipient='%s' AND tx.height<=%d", v.payee, last)
		if last > from+span {
			query += fmt.Sprintf(" AND tx.height>=%d", last-span)
		}
		l.call(ctx, "tx_search", params{"query": query, "per_page": "1"})
	}
}

// somePayment draws from the last hundred or so half of the time, since those are what a lagging node lacks.
func (v *visit) somePayment() cmttypes.Tx {
	v.mu.Lock()
	defer v.mu.Unlock()
	among := v.sent
	if len(among) == 0 {
		return nil
	} else if rand.N(2) == 0 {
		among = among[max(0, len(among)-128):]
	}
	return among[rand.N(len(among))]
}
