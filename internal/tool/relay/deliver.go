package relay

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/ibcclient"
)

const (
	// afterFailure is how long a pass waits for each further delivery once a transaction has failed. If that one left
	// a gap in the account's sequence, the others cannot get into a block until a later pass has filled it.
	afterFailure = 10 * time.Second
)

// provenMsg is a pending message with its proof.
type provenMsg struct {
	pendingMsg
	msg sdk.Msg
	err error // why it cannot be sent
}

// outcome is what came of some transactions. They may have delivered some messages, and failed others.
type outcome struct {
	delivered []pendingMsg
	lost      []pendingMsg // messages that a rival had in hand
	err       error
}

func (o outcome) and(other outcome) outcome {
	return outcome{append(o.delivered, other.delivered...), append(o.lost, other.lost...), errors.Join(o.err, other.err)}
}

// deliver proves the pending messages and submits them, in as many transactions as they need. Each is sent
// in turn as soon as its proofs are there, behind its own copy of the client updates, so that none waits for another's block.
func (c *relayer) deliver(ctx context.Context, plannedAt int64, pendingMsgs []pendingMsg, proven func()) (all outcome) {
	ctx, giveUp := context.WithCancel(ibcclient.WithReview(ctx, c.chargeHeaders(pendingMsgs)))
	defer giveUp()
	// Planning may have been slow, and a fast chain may have pruned the state that it read. Proofs
	// come from a fresh tip, all at once; after that they stay good however long they wait.
	at, updates, err := c.AnchorNow(ctx, plannedAt)
	if err != nil {
		return outcome{err: err}
	}
	if len(updates) != 1 { // a sample serves later passes only if each has one header
		c.sample.drop()
	}
	var sending sync.WaitGroup
	var mu sync.Mutex
	var stalled *time.Timer // from the first failure on
	upcoming := firstTurn()
	for batch := range c.batches(ctx, prover{c.From.Chain, at, c.To.Sender.Address()}, updates, c.groups(pendingMsgs)) {
		if len(updates) > 1 && !slices.ContainsFunc(batch, func(p provenMsg) bool { return p.err == nil }) {
			// The search for a path may itself have outlasted the tip's state. Keep what it found.
			err = ibcclient.SubmitUpdates(ctx, c.To.Sender, updates)
			_, unproven := c.sendable(batch)
			err = errors.Join(err, unproven)
			break
		}
		turn := upcoming
		upcoming = turn.next()
		sending.Go(func() {
			defer turn.end()
			<-turn.begun
			o := c.submit(ctx, turn, updates, batch)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case len(o.delivered) == 0 && stalled == nil:
				stalled = time.AfterFunc(afterFailure, giveUp)
			case len(o.delivered) > 0 && stalled != nil:
				stalled.Reset(afterFailure)
			}
			all = all.and(o)
		})
	}
	proven()
	if sending.Wait(); len(updates) != 1 {
		c.sample.drop()
	}
	return all.and(outcome{err: err})
}

// groups keeps ordered lanes out of a large batch, for one of their messages would have all of it simulated, and all its events read.
// That costs another copy of the header, so it is not done under a budget.
func (c *relayer) groups(msgs []pendingMsg) [][]pendingMsg {
	var ordered, rest []pendingMsg
	for _, m := range msgs {
		if m.lane.ordered {
			ordered = append(ordered, m)
		} else {
			rest = append(rest, m)
		}
	}
	if c.budget != nil || len(rest) < largeBatch {
		return [][]pendingMsg{msgs}
	}
	return [][]pendingMsg{ordered, rest}
}

// batches proves messages as they are wanted, and cuts each group into transactions.
func (c *relayer) batches(ctx context.Context, prover prover, updates []sdk.Msg, groups [][]pendingMsg) iter.Seq[[]provenMsg] {
	return func(yield func([]provenMsg) bool) {
		requests := newFanOut(ctx, prover.chain, parallelRequests)
		for _, pendingMsgs := range groups {
			var unproven []pendingMsg
			for _, m := range pendingMsgs {
				if !m.alone {
					unproven = append(unproven, m)
				} else if !yield(prover.complete(ctx, requests, []pendingMsg{m})) {
					return
				}
			}
			var ready []provenMsg
			for len(unproven)+len(ready) > 0 && ctx.Err() == nil {
				more := min(len(unproven), c.options.MaxBatch-len(ready))
				ready = slices.Concat(ready, prover.complete(ctx, requests, unproven[:more]))
				batch := fitting(updates, ready, c.room.bytes())
				ready, unproven = independent(ready[len(batch):]), independent(unproven[more:])
				if !yield(batch) {
					return
				}
			}
		}
	}
}

// independent leaves out the messages that would have to follow an earlier transaction's. The next pass has them.
func independent[M interface{ followsOthers() bool }](msgs []M) []M {
	return slices.DeleteFunc(slices.Clone(msgs), M.followsOthers)
}

// fitting returns the first messages, as many as fit behind the updates, and at least one.
func fitting(updates []sdk.Msg, provenMsgs []provenMsg, room int) []provenMsg {
	for _, update := range updates {
		room -= proto.Size(update)
	}
	for i, p := range provenMsgs {
		if p.err != nil {
			continue
		}
		if room -= proto.Size(p.msg); room < 0 {
			return provenMsgs[:max(i, 1)]
		}
	}
	return provenMsgs
}
