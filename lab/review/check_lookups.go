package main

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// lag is how far a node may trail the first node that has a block, and still say that it finds nothing or answer
// from its state. The documents allow it until its next block is 3 s overdue; the rest is for the block to spread.
const lag = 5 * time.Second

// searched matches both of the ways in which a node says which blocks lack a transaction.
var searched = regexp.MustCompile(`not found (?:up to height|in blocks (\d+) to) (\d+)`)

// sought returns the payment that a call asks about, if it is a lookup.
func (t *trial) sought(x exchange) *payment {
	switch x.Method {
	case "tx":
		hash, _ := base64.StdEncoding.DecodeString(x.Params["hash"])
		return t.byHash[fmt.Sprintf("%X", hash)]
	case "tx_search":
		return t.byHash[strings.Trim(strings.TrimPrefix(x.Params["query"], "tx.hash="), "'")]
	}
	return nil
}

func (t *trial) checkLookups() {
	var lookups, misled int
	var stalest time.Duration
	for _, x := range t.record {
		p := t.sought(x)
		if p == nil || x.Silence != "" {
			continue
		}
		lookups++
		var search coretypes.ResultTxSearch
		var one coretypes.ResultTx
		switch {
		case x.Error != "":
			t.checkDenial(x, p)
			if x.Role == loyal && p.saved != nil {
				misled++
				t.checkFailedPoll(x, p)
			}
		case x.Method == "tx" && x.into(&one):
			t.checkFound(x, p, &one)
		case x.into(&search) && len(search.Txs) > 0:
			t.checkFound(x, p, search.Txs[0])
		case p.saved != nil:
			age := x.Asked.Sub(p.saved.seen)
			if stalest = max(stalest, age); age > lag {
				t.breach(notFound, "%s: an empty search for %s, %s after block %d saved it", x, p, short(age), p.saved.Height)
			}
		}
	}
	t.note("lookups: %d; the stalest empty search was %s late; %d polls got an error for a payment that was saved", lookups, short(stalest), misled)
}

// ranged matches the queries of searchRanges.
var ranged = regexp.MustCompile(`^transfer.recipient='(\w+)' AND tx.height<=(\d+)(?: AND tx.height>=(\d+))?$`)

// checkRanges lets a search by event fail, but not come back short.
func (t *trial) checkRanges() {
	var answered, failed int
	for _, x := range t.record {
		words := ranged.FindStringSubmatch(x.Params["query"])
		var search coretypes.ResultTxSearch
		if words == nil {
			continue
		} else if !x.into(&search) {
			if x.Error != "" {
				failed++
			}
			continue
		}
		last, _ := strconv.ParseInt(words[2], 10, 64)
		first, _ := strconv.ParseInt(words[3], 10, 64)
		if last >= t.last {
			continue
		}
		truth := 0
		for _, p := range t.payments {
			if p.saved != nil && p.to == words[1] && first <= p.saved.Height && p.saved.Height <= last {
				truth++
			}
		}
		if answered++; search.TotalCount != truth {
			t.breach(wholeSearch, "%s: it found %d payments in blocks %d to %d, which have %d", x, search.TotalCount, first, last, truth)
		}
	}
	t.note("searches of a range: %d answered, %d failed", answered, failed)
}

func (t *trial) checkFound(x exchange, p *payment, found *coretypes.ResultTx) {
	if t.isPastTheRecord(found.Height, x) {
		return
	}
	b, i := t.blocks[found.Height], int(found.Index)
	switch {
	case b == nil || i >= len(b.results) || hashOf(b.Txs[i]) != p.hash || b.results[i].Code != found.TxResult.Code:
		t.breach(savedIsTrue, "%s: block %d does not have %s at %d with code %d", x, found.Height, p, i, found.TxResult.Code)
	case p.saved != nil && found.TxResult.IsErr():
		t.breach(savedIsTrue, "%s: says that %s failed in block %d, but it took effect in %d", x, p, found.Height, p.saved.Height)
	case !isAsInBlock(found, b.Txs[i], b.results[i]):
		t.breach(savedIsTrue, "%s: the bytes, result or events that it gives for %s are not those of block %d", x, p, found.Height)
	}
}

// isAsInBlock compares a lookup's answer with those about its block, which a node spells with another encoder.
func isAsInBlock(found *coretypes.ResultTx, tx cmttypes.Tx, result *abci.ExecTxResult) bool {
	return bytes.Equal(found.Tx, tx) && bytes.Equal(found.Hash, tx.Hash()) && haveSameEvents(&found.TxResult, result) &&
		bytes.Equal(resultsHash([]*abci.ExecTxResult{&found.TxResult}), resultsHash([]*abci.ExecTxResult{result}))
}

// checkDenial holds a node to the blocks that it says it has searched. A bare "not found" speaks of all.
func (t *trial) checkDenial(x exchange, p *payment) {
	if p.saved == nil || !strings.Contains(x.Error, "not found") {
		return
	}
	if words := searched.FindStringSubmatch(x.Error); words != nil {
		from, _ := strconv.ParseInt(words[1], 10, 64)
		to, _ := strconv.ParseInt(words[2], 10, 64)
		if p.saved.Height < from || p.saved.Height > to {
			return
		}
	} else if x.Asked.Sub(p.saved.seen) <= lag {
		return
	}
	t.breach(notFound, "%s: %s is in block %d, but: %s", x, p, p.saved.Height, x.Error)
}

// checkFailedPoll allows an error to a wallet that polls the node which said yes only after
// the node has held the search for a minute, or if the node has been down since.
func (t *trial) checkFailedPoll(x exchange, p *payment) {
	if down, ok := t.lastDown(x); x.Answered.Sub(x.Asked) < longestWait && (!ok || down.Answered.Before(p.Asked)) {
		t.breach(pollHolds, "%s: %s is in block %d, but its wallet was told: %s", x, p, p.saved.Height, x.Error)
	}
}
