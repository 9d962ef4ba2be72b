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

// parcel is an errand with its message.
type parcel struct {
	errand
	msg sdk.Msg
	err error // why it cannot be sent
}

// deliver proves the errands and submits them, behind the client updates that they need.
func (c *carrier) deliver(ctx context.Context, plannedAt int64, errands []errand) (int, error) {
	// Planning may have been slow, and a fast chain may have pruned the state that it read. Proofs
	// come from a fresh tip, all at once; after that they stay good however long they wait.
	at, updates, err := c.anchorNow(ctx, plannedAt)
	if err != nil {
		return 0, err
	}
	parcels := make([]parcel, len(errands))
	prover := prover{c.From.Chain, at, c.To.Sender.Address()}
	inParallel(len(errands), func(i int) {
		msg, err := prover.message(ctx, errands[i])
		parcels[i] = parcel{errands[i], msg, err}
	})

	if len(updates) > 1 && !slices.ContainsFunc(parcels, func(p parcel) bool { return p.err == nil }) {
		// The search for a path may itself have outlasted the tip's state. Keep what it found.
		if _, err := c.To.Sender.Submit(ctx, updates...); err != nil {
			return 0, err
		}
	}
	return c.submit(ctx, updates, fitting(updates, parcels, maxTxBytes))
}

// fitting returns the first parcels, as many as fit behind the updates, and at least one.
func fitting(updates []sdk.Msg, parcels []parcel, room int) []parcel {
	for _, update := range updates {
		room -= proto.Size(update)
	}
	for i, p := range parcels {
		if p.err != nil {
			continue
		}
		if room -= proto.Size(p.msg); room < 0 {
			return parcels[:max(i, 1)]
		}
	}
	return parcels
}

// submit sends as many of the parcels as To will take, in one transaction, and says how many.
func (c *carrier) submit(ctx context.Context, updates []sdk.Msg, parcels []parcel) (int, error) {
	parcels = c.likelyInTime(ctx, parcels)
	var failure error
	for range maxRejects {
		var rejected error
		parcels, rejected = c.sendable(parcels)
		if failure = errors.Join(failure, rejected); len(parcels) == 0 {
			break
		}
		msgs := slices.Clone(updates)
		for _, p := range parcels {
			msgs = append(msgs, p.msg)
		}
		began := time.Now()
		receipt, err := c.To.Sender.Submit(ctx, msgs...)
		if c.transit = time.Since(began); err == nil {
			c.log.Info("relayed", "messages", len(parcels), "headers", len(updates), "height", receipt.Height)
			c.toEvents.learn(packetEvents(receipt.Events)) // so the other direction need not search for these acknowledgements
			return len(parcels), failure
		}
		if errors.Is(err, channeltypes.ErrRedundantTx) { // a rival has it all in hand
			break
		}
		if errors.Is(err, channeltypes.ErrTimeoutElapsed) && c.holdBackExpiring(ctx, parcels) {
			continue
		}
		// One bad message must not sink the rest.
		culprit := failedMessage(err) - len(updates)
		if culprit < 0 || culprit >= len(parcels) {
			return 0, errors.Join(failure, err)
		}
		parcels[culprit].err = err
	}
	return 0, failure
}

// likelyInTime leaves out, while To is slow, the packets that would expire on the way. One such
// sinks its whole transaction and every later one of the account, and shows it only after the wait.
func (c *carrier) likelyInTime(ctx context.Context, parcels []parcel) []parcel {
	if 2*c.transit <= expiryMargin {
		return parcels
	}
	cautious := slices.Clone(parcels)
	c.holdBackExpiring(ctx, cautious)
	if rest, _ := c.sendable(cautious); len(rest) == 0 {
		return parcels // there is nothing for them to sink
	}
	return cautious
}

// holdBackExpiring marks the packets that may expire before the next attempt is in a block, and
// reports whether there were any. Leaving out only the one that did would not do: in a backlog whose
// deadlines fall steadily, every attempt would carry another.
func (c *carrier) holdBackExpiring(ctx context.Context, parcels []parcel) (some bool) {
	header, err := c.To.Chain.Latest(ctx)
	if err != nil {
		return false
	}
	soon := c.soonAfter(header.Height, header.Time)
	for i, p := range parcels {
		if p.kind == receive && soon.expired(p.event.Packet) {
			parcels[i].err, some = errOvertaken, true
		}
	}
	return some
}

// soonAfter is To's clock by when a transaction made at the given height and time should be in a block.
func (c *carrier) soonAfter(height int64, now time.Time) clock {
	margin := min(max(expiryMargin, 2*c.transit), maxExpiryMargin)
	return clock{c.To.Chain.IBCHeight(height + expiryMarginBlocks), now.Add(margin)}
}

// sendable leaves out the parcels that failed and those that depend on them, and says why the first did.
func (c *carrier) sendable(parcels []parcel) (kept []parcel, failure error) {
	var dropped []errand
	for _, p := range parcels {
		if p.err == nil && !slices.ContainsFunc(dropped, p.dependsOn) {
			kept = append(kept, p)
			continue
		}
		dropped = append(dropped, p.errand)
		if p.err != nil && !errors.Is(p.err, errOvertaken) {
			c.distrustEvent(p.errand)
			if failure == nil {
				failure = p.err
			}
		}
	}
	return kept, failure
}

// distrustEvent has the event behind a failed errand fetched again, in case an endpoint made it up.
func (c *carrier) distrustEvent(e errand) {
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
