package main

import (
	"encoding/base64"
	"slices"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	longestWait = time.Minute
	// A payment counts as lost if it is in no block though the chain made so many more after its yes.
	lostAfterBlocks = 15
)

type payment struct {
	exchange // its broadcast
	hash     string
	outcome  outcome
	from     string
	amount   int64
	saved    *block // where it took effect
}

func (p *payment) String() string { return p.hash[:12] + ", sent to " + p.exchange.String() }

func (t *trial) learnPayments() {
	t.byHash = map[string]*payment{}
	for _, x := range t.record {
		if x.Method != "broadcast_tx_sync" || x.Role == funder {
			continue
		}
		var decoded tx.Tx
		var send banktypes.MsgSend
		signed, err := base64.StdEncoding.DecodeString(x.Params["tx"])
		if err != nil || decoded.Unmarshal(signed) != nil || len(decoded.GetBody().GetMessages()) != 1 ||
			send.Unmarshal(decoded.Body.Messages[0].Value) != nil || len(send.Amount) != 1 {
			t.breach(evidence, "%s: what was sent is no payment", x)
			continue
		}
		p := &payment{exchange: x, hash: hashOf(signed), outcome: outcomeOf(x), from: send.FromAddress, amount: send.Amount[0].Amount.Int64()}
		t.payments, t.byHash[p.hash] = append(t.payments, p), p
	}
	for height := t.first; height <= t.last; height++ {
		if b := t.blocks[height]; b != nil {
			t.learnEffects(b)
		}
	}
}

func (t *trial) learnEffects(b *block) {
	for i, result := range b.results {
		if p := t.byHash[hashOf(b.Txs[i])]; p == nil || result.IsErr() {
			continue
		} else if p.saved != nil {
			t.breach(atMostOnce, "%s took effect in blocks %d and %d", p, p.saved.Height, b.Height)
		} else {
			p.saved = b
		}
	}
}

func (t *trial) checkBroadcasts() {
	var count, saved [unknown + 1]int
	lost := 0
	for _, p := range t.payments {
		count[p.outcome]++
		if p.saved != nil {
			saved[p.outcome]++
		}
		switch {
		case p.saved != nil && p.outcome != yes && p.outcome != unknown:
			t.breach(refusalIsFinal, "%s took effect in block %d after %s%s", p, p.saved.Height, p.Result, p.Error)
		case p.saved == nil && p.outcome == yes && t.outdatedFor(t.last-lostAfterBlocks-1, p.Answered) == 0:
			if lost++; t.fast {
				t.breach(yesIsSaved, "%s got a yes and was never saved", p)
			}
		case p.outcome == refused:
			t.checkRefusal(p)
		}
	}
	t.note("payments: %d got a yes (%d saved, %d lost), %d a code, %d an error, %d no verdict (%d saved)",
		count[yes], saved[yes], lost, count[refused], count[turnedAway], count[unknown], saved[unknown])
	if saved[yes] == 0 {
		t.breach(evidence, "no payment was saved")
	}
}

// checkRefusal rests on every payment's being good: it has the sequence that its node has just
// given, or follows one that got a yes.
func (t *trial) checkRefusal(p *payment) {
	var result coretypes.ResultBroadcastTx
	p.into(&result)
	t.breach(goodIsAccepted, "%s by a %s wallet, was told after %s: %s", p, p.Role, short(p.Answered.Sub(p.Asked)), result.Log)
}

func (t *trial) checkWaits() {
	var taken []time.Duration
	// A chain that never saves another payment keeps its clients waiting until the record ends.
	moments := []time.Time{t.blocks[t.first].seen, t.record[len(t.record)-1].Answered}
	for _, p := range t.payments {
		if p.saved == nil {
			continue
		}
		wait := p.saved.seen.Sub(p.Asked)
		if wait > longestWait {
			t.breach(waits, "%s waited %s", p, short(wait))
		}
		taken, moments = append(taken, wait), append(moments, p.saved.seen)
	}
	if len(taken) == 0 {
		return
	}
	slices.Sort(taken)
	slices.SortFunc(moments, time.Time.Compare)
	var gap time.Duration
	for i := 1; i < len(moments); i++ {
		gap = max(gap, moments[i].Sub(moments[i-1]))
	}
	if gap > longestWait {
		t.breach(waits, "no payment was saved for %s", short(gap))
	}
	t.note("waits: median %s, slowest %s; longest time with none saved %s", short(taken[len(taken)/2]), short(taken[len(taken)-1]), short(gap))
}

func short(d time.Duration) time.Duration { return d.Round(100 * time.Millisecond) }
