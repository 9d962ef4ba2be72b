package relay

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/ibcclient"
)

const (
	// maxRejects is how often a batch may be refused and mended, before only its good beginning is sent.
	maxRejects = 20

	// promptTransit is the longest that a transaction takes to get into a block, unless it has had to wait for room.
	promptTransit = 2500 * time.Millisecond

	expiryMargin       = 10 * time.Second
	expiryMarginBlocks = 10
	// maxExpiryMargin keeps one slow transaction from costing packets that have a minute to spare.
	maxExpiryMargin = 30 * time.Second
)

var errPartlyRedundant = errors.New("a rival has some of it in hand")

// submit sends as many of a batch's messages as To will take, in one transaction if it can.
func (c *relayer) submit(ctx context.Context, turn turn, updates []sdk.Msg, batch []provenMsg) (o outcome) {
	batch = c.likelyInTime(ctx, batch, time.Since(turn.first))
	var leastGas uint64
	var delayedSince time.Time
	for rejects := 0; rejects <= maxRejects; rejects++ {
		var rejected error
		batch, rejected = c.sendable(batch)
		if o.err = errors.Join(o.err, rejected); len(batch) == 0 {
			break
		}
		err := c.send(ibcclient.WithLeastGas(ctx, leastGas), turn, updates, batch)
		culprit := failedMessage(err) - len(updates)
		switch {
		case err == nil:
			for _, p := range batch {
				o.delivered = append(o.delivered, p.pendingMsg)
			}
			return o
		case errors.Is(err, channeltypes.ErrRedundantTx): // a rival has it in hand
			for _, p := range batch {
				o.lost = append(o.lost, p.pendingMsg)
			}
			return o
		case errors.Is(err, errPartlyRedundant): // the review has marked which
		case hasExpired(err) && c.holdBackExpiring(ctx, batch):
		case namesNoCulprit(err) && len(batch) > 1:
			return o.and(c.submitHalves(ctx, turn, updates, batch))
		case errors.Is(err, ibctm.ErrDelayPeriodNotPassed):
			if err := c.outwaitDelay(ctx, updates, &delayedSince); err != nil {
				return o.and(outcome{err: err})
			}
			updates = nil
		case ibcclient.IsTooLarge(err) && len(updates) > 0: // it may fit without them
			if err := ibcclient.SubmitUpdates(ctx, c.To.Sender, updates); err != nil {
				return o.and(outcome{err: err})
			}
			updates = nil
		case errors.Is(err, sdkerrors.ErrOutOfGas) && leastGas == 0: // the estimate may be to blame, and not the sender
			leastGas = allowance(len(updates), 1)
		case wantsTooMuch(err) && c.budget != nil && !isAppeal(ctx):
			return o.and(c.appeal(ctx, turn, updates, batch[0], err))
		case wantsTooMuch(err), errors.Is(err, sdkerrors.ErrPanic), isMalformed(err):
			batch[0].err = err
		case errors.Is(err, ErrOverBudget): // which is the budget's to report
			return o
		case culprit < 0 || culprit >= len(batch):
			return o.and(outcome{err: err})
		default: // one bad message must not sink the rest
			if batch[culprit].err = err; rejects == maxRejects-1 {
				batch = batch[:culprit+1]
			}
		}
	}
	return o
}

func hasExpired(err error) bool {
	return errors.Is(err, channeltypes.ErrTimeoutElapsed) || errors.Is(err, channelv2.ErrTimeoutElapsed)
}

// namesNoCulprit reports whether part of a refused transaction might do: for To's blocks, for the budget, or without one of its messages.
func namesNoCulprit(err error) bool {
	return ibcclient.IsTooLarge(err) || isMalformed(err) || slices.ContainsFunc([]error{errTooDear, ErrOverBudget, sdkerrors.ErrOutOfGas, sdkerrors.ErrInvalidGasLimit, sdkerrors.ErrPanic},
		func(limit error) bool { return errors.Is(err, limit) })
}

// isMalformed reports whether To refused a packet before it ran anything, as it does one that is larger than its version of IBC allows.
func isMalformed(err error) bool {
	return failedMessage(err) < 0 && (errors.Is(err, channeltypes.ErrInvalidPacket) || errors.Is(err, channelv2.ErrInvalidPacket))
}

// submitHalves also finds, in the end, a single message that is too large, takes too much gas, or makes To panic.
func (c *relayer) submitHalves(ctx context.Context, turn turn, updates []sdk.Msg, batch []provenMsg) outcome {
	head, tail := batch[:len(batch)/2], batch[len(batch)/2:]
	o := c.submit(ctx, turn, updates, slices.Clone(head))
	if len(o.delivered) < len(head) {
		tail = independent(tail)
	}
	return o.and(c.submit(ctx, turn, updates, withoutClosingsAfter(head, tail)))
}

func (c *relayer) send(ctx context.Context, turn turn, updates []sdk.Msg, batch []provenMsg) error {
	msgs := slices.Clone(updates)
	for _, p := range batch {
		msgs = append(msgs, p.msg)
	}
	gas := c.sample.gasFor(batch, sizeOf(msgs))
	err := c.sendWithGas(ctx, turn, msgs, batch, gas)
	if gas == 0 || err == nil {
		return err
	}
	c.sample.failed(err)
	if _, refused := errors.AsType[*ibcclient.Refusal](err); !refused || hasExpired(err) || errors.Is(err, channeltypes.ErrRedundantTx) {
		return err
	}
	return c.sendWithGas(ctx, turn, msgs, batch, 0) // only a simulation names the message that is to blame
}

// sendWithGas sends msgs, which are client updates and then the batch's. With no gas given, it simulates them first.
func (c *relayer) sendWithGas(ctx context.Context, turn turn, msgs []sdk.Msg, batch []provenMsg, gas uint64) error {
	updates := msgs[:len(msgs)-len(batch)]
	review := func(trial ibcclient.Trial) error {
		if gas == 0 && c.budget == nil {
			c.sample.take(batch, trial)
		}
		err := c.review(trial, batch)
		if err == nil {
			turn.end() // it is about to be signed, and the next need not wait for its block
		}
		return err
	}
	began := time.Now()
	ctx = ibcclient.WithEffect(ibcclient.WithGas(ctx, gas), c.effectOf(batch))
	receipt, err := c.To.Sender.Submit(ibcclient.WithReview(ctx, review), msgs...)
	c.noteTransit(time.Since(began), err)
	if ibcclient.IsTooLarge(err) && len(batch) > 1 {
		c.room.refused(updates, msgs[len(updates):])
	}
	if err == nil {
		c.log.Info("relayed", "messages", len(batch), "headers", len(updates), "height", receipt.Height)
		c.toEvents.learn(packetsIn(receipt.Events)) // so the other direction need not search for these acknowledgements
	}
	return err
}

// noteTransit takes only a success to show that To is quick. A refusal comes at once, and most often when To is slowest.
func (c *relayer) noteTransit(took time.Duration, err error) {
	if ibcclient.FoundNoRoom(err) {
		took = max(took, 2*promptTransit)
	}
	if err != nil {
		took = max(took, c.lastTransit())
	}
	c.transit.Store(int64(took))
}

// review pays for nothing that a rival has sent already. A mempool refuses a transaction only if all of it is redundant.
func (c *relayer) review(trial ibcclient.Trial, batch []provenMsg) error {
	if len(trial.Redundant) == 0 {
		return c.charge(trial, batch)
	}
	if 2*len(trial.Redundant) >= len(batch) { // and the rival will see to the rest, which is not worth another header
		return channeltypes.ErrRedundantTx
	}
	for i, p := range batch {
		if slices.Contains(trial.Redundant, p.msg) {
			batch[i].err = errOvertaken
		}
	}
	return errPartlyRedundant
}

// likelyInTime leaves out, while To is slow or the plan is old, the packets that would expire on the way. One such
// sinks its whole transaction and every later one of the account, and shows it only after the wait.
func (c *relayer) likelyInTime(ctx context.Context, batch []provenMsg, planAge time.Duration) []provenMsg {
	hasDeadline := slices.ContainsFunc(batch, func(p provenMsg) bool { return p.kind == receive })
	if !hasDeadline || max(c.lastTransit(), planAge) <= promptTransit {
		return batch
	}
	cautious := slices.Clone(batch)
	c.holdBackExpiring(ctx, cautious)
	if len(leaveOut(cautious, func(p provenMsg) bool { return p.err != nil })) == 0 {
		return batch // there is nothing for them to sink
	}
	return cautious
}

// holdBackExpiring marks the packets that may expire before the next attempt is in a block, and
// reports whether there were any. Leaving out only the one that did would not do: in a backlog whose
// deadlines fall steadily, every attempt would carry another.
func (c *relayer) holdBackExpiring(ctx context.Context, batch []provenMsg) (some bool) {
	header, err := c.To.Chain.Latest(ctx)
	if err != nil {
		return false
	}
	soon := c.soonAfter(header.Height, header.Time)
	for i, p := range batch {
		if p.kind == receive && soon.expired(p.packet) {
			batch[i].err, some = errOvertaken, true
		}
	}
	return some
}

// soonAfter is To's clock by when a transaction made at the given height and time should be in a block.
func (c *relayer) soonAfter(height int64, now time.Time) clock {
	margin := min(max(expiryMargin, 2*c.lastTransit()), maxExpiryMargin)
	return clock{c.To.Chain.IBCHeight(height + expiryMarginBlocks), now.Add(margin)}
}

// sendable leaves out the messages that failed or are not to be paid for, and those that depend on them. It says why the first failed.
func (c *relayer) sendable(batch []provenMsg) (kept []provenMsg, failure error) {
	for _, p := range batch {
		if p.err == nil || errors.Is(p.err, errOvertaken) {
			continue
		}
		if failure == nil {
			failure = p.err
		}
		if p.msg != nil {
			c.distrustEvent(p.pendingMsg)
		}
	}
	return leaveOut(batch, func(p provenMsg) bool { return p.err != nil || !c.serves(p.sender()) }), failure
}

// distrustEvent has the event behind a failed message fetched again, in case an endpoint made it up.
func (c *relayer) distrustEvent(m pendingMsg) {
	if m.kind != confirmClose {
		events, key := c.eventOf(m)
		events.forget(key)
	}
}

// eventOf says where the event behind a packet's message is kept.
func (c *relayer) eventOf(m pendingMsg) (*eventCache, eventKey) {
	switch sequence := m.packet.sequence; m.kind {
	case receive:
		return c.fromEvents, m.lane.sendOnFrom(sequence)
	case acknowledge:
		return c.fromEvents, m.lane.ackOnFrom(sequence)
	default:
		return c.toEvents, m.lane.sendOnTo(sequence)
	}
}

var messageIndex = regexp.MustCompile(`message index: (\d+)`)

// failedMessage is the index of the message that a refusal blames, or -1.
func failedMessage(err error) int {
	if err == nil {
		return -1
	}
	if match := messageIndex.FindStringSubmatch(err.Error()); match != nil {
		if index, err := strconv.Atoi(match[1]); err == nil {
			return index
		}
	}
	return -1
}
