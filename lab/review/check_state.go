package main

import (
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// reading is a node's answer from its latest state.
type reading struct {
	exchange
	height int64
	age    time.Duration // how long a newer block had been known when the question was put
}

func (t *trial) checkState() {
	var readings []reading
	each(t, "abci_query", func(x exchange, r *coretypes.ResultABCIQuery) {
		if answer := r.Response; x.Role != funder && answer.IsOK() && !t.isPastTheRecord(answer.Height, x) {
			t.checkValue(x, answer.Height, answer.Value)
			readings = append(readings, reading{x, answer.Height, t.outdatedFor(answer.Height, x.Asked)})
		}
	})
	if len(readings) == 0 {
		t.breach(evidence, "no node answered a query")
		return
	}
	stalest, readers := readings[0], map[string]bool{}
	for _, r := range readings {
		readers[r.Node] = true
		if r.age > stalest.age {
			stalest = r
		}
		if r.age > lag {
			t.checkStale(r)
		}
	}
	t.note("queries: %d answered by %d nodes; the stalest answer was %s old (%s)", len(readings), len(readers), short(stalest.age), stalest.exchange)
}

// checkValue works out from the blocks what the payee's balance, or a wallet's sequence, was at the height that the answer names.
func (t *trial) checkValue(x exchange, height int64, value []byte) {
	var balance banktypes.QueryBalanceResponse
	var account authtypes.QueryAccountInfoResponse
	var said int64
	var worth func(*payment) int64
	switch path := x.Params["path"]; {
	case height >= t.last:
		t.breach(trueState, "%s: it answered from height %d, long before there was such a block", x, height)
		return
	case path == balanceQuery && balance.Unmarshal(value) == nil && balance.Balance != nil:
		said, worth = balance.Balance.Amount.Int64(), func(p *payment) int64 {
			if p.Role == patron {
				return 0
			}
			return p.amount
		}
	case path == accountQuery && account.Unmarshal(value) == nil && account.Info != nil:
		said, worth = int64(account.Info.Sequence), func(p *payment) int64 {
			if p.from == account.Info.Address {
				return 1
			}
			return 0
		}
	default:
		t.breach(trueState, "%s: its answer to %s cannot be read", x, path)
		return
	}
	var truth int64
	for _, p := range t.payments {
		if p.saved != nil && p.saved.Height <= height {
			truth += worth(p)
		}
	}
	if said != truth {
		t.breach(trueState, "%s: %s at height %d gave %d, and the blocks give %d", x, x.Params["path"], height, said, truth)
	}
}

// checkStale says which rule an old answer breaks.
func (t *trial) checkStale(r reading) {
	if down, ok := t.lastDown(r.exchange); ok && t.outdatedFor(r.height, down.Asked) > lag {
		t.breach(catchesUp, "%s: it came back and answered from height %d, which was %s old", r.exchange, r.height, short(r.age))
		return
	}
	t.breach(freshState, "%s: it answered from height %d, which was %s old", r.exchange, r.height, short(r.age))
}
