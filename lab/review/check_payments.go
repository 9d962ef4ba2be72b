package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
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

// usedSequence begins the log of a failure that used its sequence, though it has no events.
const usedSequence = "failed, and used up its sequence"

type payment struct {
	exchange            // the broadcast that first got a yes, or else the last
	outcome  outcome    // of that
	attempts []exchange // all of them
	hash     string
	from, to string
	sequence uint64
	timeout  int64
	amount   int64
	ran      *block // where it used its sequence
	saved    *block // the same, if it succeeded there
}

func (p *payment) String() string {
	return fmt.Sprintf("%s, sent by a %s wallet with %s to %s", p.hash[:12], p.Role, p.Method, p.exchange)
}

func (t *trial) learnPayments() {
	t.byHash = map[string]*payment{}
	for _, x := range t.record {
		if !slices.Contains(ways, x.Method) || x.Role == funder {
			continue
		}
		var decoded tx.Tx
		var send banktypes.MsgSend
		signed, err := base64.StdEncoding.DecodeString(x.Params["tx"])
		if err != nil || decoded.Unmarshal(signed) != nil || len(decoded.GetBody().GetMessages()) != 1 || len(decoded.GetAuthInfo().GetSignerInfos()) != 1 ||
			send.Unmarshal(decoded.Body.Messages[0].Value) != nil || len(send.Amount) != 1 {
			t.breach(evidence, "%s: what was sent is no payment", x)
			continue
		}
		p := t.byHash[hashOf(signed)]
		if p == nil {
			p = &payment{
				outcome: unsent, hash: hashOf(signed), from: send.FromAddress, to: send.ToAddress, amount: send.Amount[0].Amount.Int64(),
				sequence: decoded.AuthInfo.SignerInfos[0].Sequence, timeout: int64(decoded.Body.TimeoutHeight),
			}
			t.payments, t.byHash[p.hash] = append(t.payments, p), p
		}
		if p.attempts = append(p.attempts, x); p.outcome != yes {
			p.exchange, p.outcome = x, outcomeOf(x)
		}
	}
	for height := t.first; height <= t.last; height++ {
		if b := t.blocks[height]; b != nil {
			t.learnEffects(b)
		}
	}
}

func (t *trial) learnEffects(b *block) {
	for i, result := range b.results {
		switch p := t.byHash[hashOf(b.Txs[i])]; {
		case p == nil || result.IsErr() && len(result.Events) == 0 && !strings.HasPrefix(result.Log, usedSequence):
		case p.ran != nil:
			t.breach(atMostOnce, "%s ran in blocks %d and %d", p, p.ran.Height, b.Height)
		case result.IsErr():
			p.ran = b
		default:
			p.ran, p.saved = b, b
		}
	}
}

func (t *trial) checkBroadcasts() {
	answers := map[string]*[unknown + 1]int{}
	for _, way := range ways {
		answers[way] = new([unknown + 1]int)
	}
	var yeses, ran, failed, late int
	var unsettled time.Duration
	for _, p := range t.payments {
		shown := false
		for _, x := range p.attempts {
			result := outcomeOf(x)
			answers[x.Method][result]++
			shown = shown || result == yes || result == unknown
			t.checkVerdict(x, p)
		}
		if p.ran != nil && !shown {
			t.breach(refusalIsFinal, "%s ran in block %d after %s%s", p, p.ran.Height, p.Result, p.Error)
		}
		if p.outcome != yes {
			continue
		}
		switch yeses++; {
		case p.ran != nil:
			if ran++; p.saved == nil {
				failed++
			}
		case t.outdatedFor(t.last-lostAfterBlocks-1, p.Answered) > 0:
			late++
			unsettled = max(unsettled, t.blocks[t.last].seen.Sub(p.Answered))
		default:
			t.breach(yesIsSaved, "%s got a yes, and no block ran it", p)
		}
	}
	t.note("payments: %d got a yes. Blocks ran %d (%d failed), %d came in the last %s, and %d were lost",
		yeses, ran, failed, late, short(unsettled), yeses-ran-late)
	for _, way := range ways {
		n := answers[way]
		t.note("  %s: %d yeses, %d codes, %d not kept, %d left open", way, n[yes], n[refused], n[turnedAway], n[unknown])
	}
	if ran == failed {
		t.breach(evidence, "no payment was saved")
	}
}

// checkVerdict holds a node to a code, or to a result of broadcast_tx_commit. Only a signer that has voided a payment can earn it a code.
func (t *trial) checkVerdict(x exchange, p *payment) {
	var commit coretypes.ResultBroadcastTxCommit
	switch code, log, _ := checkOf(x); {
	case code != 0 && p.ran != nil:
		t.breach(refusalIsFinal, "%s: %s gave code %d to %s, which ran in block %d: %s", x, x.Method, code, p, p.ran.Height, log)
	case code != 0 && p.Role != rival && p.Role != expiring:
		t.breach(goodIsAccepted, "%s: %s gave code %d to %s: %s", x, x.Method, code, p, log)
	case code != 0 || x.Method != byCommit || !x.into(&commit) || t.isPastTheRecord(commit.Height, x):
	case p.ran == nil || p.ran.Height != commit.Height || commit.TxResult.IsOK() != (p.saved != nil):
		t.breach(savedIsTrue, "%s: block %d did not run %s with code %d", x, commit.Height, p, commit.TxResult.Code)
	}
}

// topUp returns the payment that refilled a spender's account, if one was saved.
func (t *trial) topUp(p *payment) *payment {
	if p.Role == spender {
		for _, other := range t.payments {
			if other.to == p.from && other.saved != nil {
				return other
			}
		}
	}
	return nil
}

// dueFrom puts a moment off for as long as a payment's signer had left it without its fee.
func (t *trial) dueFrom(p *payment, moment time.Time) time.Time {
	switch up := t.topUp(p); {
	case p.Role != spender || p.sequence == 0:
	case up == nil:
		return t.record[len(t.record)-1].Answered
	case up.saved.seen.After(moment):
		return up.saved.seen
	}
	return moment
}

func (t *trial) checkWaits() {
	var taken []time.Duration
	// A chain that never saves another payment keeps its clients waiting until the record ends.
	moments := []time.Time{t.blocks[t.first].seen, t.record[len(t.record)-1].Answered}
	for _, p := range t.payments {
		if p.saved == nil {
			continue
		}
		wait := max(0, p.saved.seen.Sub(t.dueFrom(p, p.Asked)))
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
