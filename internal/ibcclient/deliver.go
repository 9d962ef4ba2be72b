package ibcclient

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

const (
	// maxRejects is how often a batch may be refused and mended before the pass starts afresh.
	maxRejects = 20
	// maxTxBytes lets a simulation, which travels in hex, fit the megabyte that a stock RPC accepts.
	maxTxBytes = 450_000

	expiryMargin       = 10 * time.Second
	expiryMarginBlocks = 10
	// maxExpiryMargin keeps one slow transaction from costing packets that have a minute to spare.
	maxExpiryMargin = 30 * time.Second
)

// provenMsg is a pending message with its proof.
type provenMsg struct {
	pendingMsg
	msg sdk.Msg
	err error // why it cannot be sent
}

// deliver proves the pending messages and submits them, behind the client updates that they need.
func (c *relayer) deliver(ctx context.Context, plannedAt int64, pendingMsgs []pendingMsg) (int, error) {
	// Planning may have been slow, and a fast chain may have pruned the state that it read. Proofs
	// come from a fresh tip, all at once; after that they stay good however long they wait.
	at, updates, err := c.anchorNow(ctx, plannedAt)
	if err != nil {
		return 0, err
	}
	provenMsgs := make([]provenMsg, len(pendingMsgs))
	prover := prover{c.From.Chain, at, c.To.Sender.Address()}
	inParallel(len(pendingMsgs), func(i int) {
		msg, err := prover.message(ctx, pendingMsgs[i])
		provenMsgs[i] = provenMsg{pendingMsgs[i], msg, err}
	})

	if len(updates) > 1 && !slices.ContainsFunc(provenMsgs, func(p provenMsg) bool { return p.err == nil }) {
		// The search for a path may itself have outlasted the tip's state. Keep what it found.
		if _, err := c.To.Sender.Submit(ctx, updates...); err != nil {
			return 0, err
		}
	}
	return c.submit(ctx, updates, fitting(updates, provenMsgs, maxTxBytes))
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

// submit sends as many of the messages as To will take, in one transaction, and says how many.
func (c *relayer) submit(ctx context.Context, updates []sdk.Msg, provenMsgs []provenMsg) (int, error) {
	provenMsgs = c.likelyInTime(ctx, provenMsgs)
	var failure error
	for range maxRejects {
		var rejected error
		provenMsgs, rejected = c.sendable(provenMsgs)
		if failure = errors.Join(failure, rejected); len(provenMsgs) == 0 {
			break
		}
		msgs := slices.Clone(updates)
		for _, p := range provenMsgs {
			msgs = append(msgs, p.msg)
		}
		began := time.Now()
		receipt, err := c.To.Sender.Submit(ctx, msgs...)
		if c.transit = time.Since(began); err == nil {
			c.log.Info("relayed", "messages", len(provenMsgs), "headers", len(updates), "height", receipt.Height)
			c.toEvents.learn(packetEvents(receipt.Events)) // so the other direction need not search for these acknowledgements
			return len(provenMsgs), failure
		}
		if errors.Is(err, channeltypes.ErrRedundantTx) { // a rival has it all in hand
			break
		}
		if errors.Is(err, channeltypes.ErrTimeoutElapsed) && c.holdBackExpiring(ctx, provenMsgs) {
			continue
		}
		// One bad message must not sink the rest.
		culprit := failedMessage(err) - len(updates)
		if culprit < 0 || culprit >= len(provenMsgs) {
			return 0, errors.Join(failure, err)
		}
		provenMsgs[culprit].err = err
	}
	return 0, failure
}

// likelyInTime leaves out, while To is slow, the packets that would expire on the way. One such
// sinks its whole transaction and every later one of the account, and shows it only after the wait.
func (c *relayer) likelyInTime(ctx context.Context, provenMsgs []provenMsg) []provenMsg {
	if 2*c.transit <= expiryMargin {
		return provenMsgs
	}
	cautious := slices.Clone(provenMsgs)
	c.holdBackExpiring(ctx, cautious)
	if rest, _ := c.sendable(cautious); len(rest) == 0 {
		return provenMsgs // there is nothing for them to sink
	}
	return cautious
}

// holdBackExpiring marks the packets that may expire before the next attempt is in a block, and
// reports whether there were any. Leaving out only the one that did would not do: in a backlog whose
// deadlines fall steadily, every attempt would carry another.
func (c *relayer) holdBackExpiring(ctx context.Context, provenMsgs []provenMsg) (some bool) {
	header, err := c.To.Chain.Latest(ctx)
	if err != nil {
		return false
	}
	soon := c.soonAfter(header.Height, header.Time)
	for i, p := range provenMsgs {
		if p.kind == receive && soon.expired(p.event.Packet) {
			provenMsgs[i].err, some = errOvertaken, true
		}
	}
	return some
}

// soonAfter is To's clock by when a transaction made at the given height and time should be in a block.
func (c *relayer) soonAfter(height int64, now time.Time) clock {
	margin := min(max(expiryMargin, 2*c.transit), maxExpiryMargin)
	return clock{c.To.Chain.IBCHeight(height + expiryMarginBlocks), now.Add(margin)}
}

// sendable leaves out the messages that failed and those that depend on them, and says why the first did.
func (c *relayer) sendable(provenMsgs []provenMsg) (kept []provenMsg, failure error) {
	var dropped []pendingMsg
	for _, p := range provenMsgs {
		if p.err == nil && !slices.ContainsFunc(dropped, p.dependsOn) {
			kept = append(kept, p)
			continue
		}
		dropped = append(dropped, p.pendingMsg)
		if p.err != nil && !errors.Is(p.err, errOvertaken) {
			c.distrustEvent(p.pendingMsg)
			if failure == nil {
				failure = p.err
			}
		}
	}
	return kept, failure
}

// distrustEvent has the event behind a failed pending message fetched again, in case an endpoint made it up.
func (c *relayer) distrustEvent(e pendingMsg) {
	switch sequence := e.event.Packet.Sequence; e.kind {
	case receive:
		c.fromEvents.forget(sendOf(e.lane.from, sequence))
	case acknowledge:
		c.fromEvents.forget(ackOf(e.lane.from, sequence))
	case timeOut:
		c.toEvents.forget(sendOf(e.lane.to, sequence))
	case confirmClose:
	}
}

var messageIndex = regexp.MustCompile(`message index: (\d+)`)

// failedMessage is the index of the message that a refusal blames, or -1.
func failedMessage(err error) int {
	if match := messageIndex.FindStringSubmatch(err.Error()); match != nil {
		if index, err := strconv.Atoi(match[1]); err == nil {
			return index
		}
	}
	return -1
}
