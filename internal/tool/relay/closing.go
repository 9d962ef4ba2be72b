package relay

import (
	"context"
	"errors"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
)

var (
	errStillOwed     = errors.New("the channel may still be owed an acknowledgement")
	errEndpointHangs = errors.New("a channel is not closed while an endpoint that could object hangs")
)

// closes reports whether the message closes To's end, after which no acknowledgement can land there.
func (e pendingMsg) closes() bool {
	return e.kind == confirmClose || e.kind == timeOut && e.lane.ordered
}

// guardClosing holds back a lane's closing unless it is sure to lose no acknowledgement. The plan is on the word
// of one of To's endpoints, which may have left a packet out. All else that comes of a lie, To refuses or a later pass mends.
func (c *relayer) guardClosing(ctx context.Context, planned []pendingMsg, listedBy uint32) ([]pendingMsg, error) {
	first := slices.IndexFunc(planned, pendingMsg.closes)
	if first < 0 {
		return planned, nil
	}
	err := c.checkClosing(ctx, planned[:first], planned[first])
	if err == nil {
		return planned, nil
	}
	rest := leaveOut(planned, pendingMsg.closes)
	switch {
	case errors.Is(err, errStillOwed): // which is no failure: what can be proven is a block behind
		if !c.options.TakesTurns {
			c.To.Chain.Leave(listedBy)
		}
		return rest, nil
	case c.options.TakesTurns:
		return rest, heldUp{err}
	}
	return rest, err
}

// heldUp is a failure that any endpoint can cause in every pass of another's turn, and spare its own.
// To move on from the preferred endpoint for it would leave a liar with nearly all the time.
type heldUp struct{ error }

func (h heldUp) Unwrap() error { return h.error }

// endsTurn reports whether a pass has had any other failure.
func endsTurn(err error) bool {
	switch err := err.(type) { //nolint:errorlint // each of those that were joined counts
	case nil, heldUp:
		return false
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), endsTurn)
	}
	return true
}

// withoutClosingsAfter leaves to the next pass the closings that count on an earlier transaction. A closing
// was checked as if it would share their fate, and that they are in a block is only one endpoint's word.
func withoutClosingsAfter(sent, rest []provenMsg) []provenMsg {
	return leaveOut(rest, func(p provenMsg) bool {
		return p.closes() && slices.ContainsFunc(sent, func(earlier provenMsg) bool { return p.dependsOn(earlier.pendingMsg) })
	})
}

// checkClosing goes by a proof that From's client would take, and otherwise by the word of all To's endpoints.
// An unordered channel has no count of its acknowledgements, and that a list is whole cannot be proven.
func (c *relayer) checkClosing(ctx context.Context, earlier []pendingMsg, closing pendingMsg) error {
	var sentBy int64                                            // whatever From has received was sent by this height
	client, unread := c.From.Chain.Client(ctx, c.From.ClientID) // it may not be Tendermint's
	catchUp := func(context.Context) {}
	if unread == nil {
		sentBy = client.Height()
		catchUp = func(ctx context.Context) { _, _ = client.AwaitTip(ctx, c.To.Chain, sentBy) } // the checks fail if it has not
	}
	check := func(ctx context.Context) error { return c.checkCommitments(ctx, earlier, closing) }
	if closing.lane.ordered {
		catchUp(ctx)
		tip, err := c.checkAtTip(ctx, earlier, closing)
		if err != nil || unread == nil && client.Verify(ctx, c.To.Chain, tip) == nil {
			return err
		}
		check = func(ctx context.Context) error {
			_, err := c.checkAtTip(ctx, earlier, closing)
			return err
		}
	}
	failures := make([]error, c.To.Chain.Endpoints())
	if len(failures) > 1 && len(c.To.Chain.Prompt()) < len(failures) { // or it would hold up every pass
		return errEndpointHangs
	}
	inParallel(len(failures), func(endpoint int) {
		ctx := c.To.Chain.Only(ctx, endpoint)
		catchUp(ctx)
		if _, failures[endpoint] = c.To.Chain.LatestFrom(ctx, sentBy); failures[endpoint] == nil {
			failures[endpoint] = check(ctx)
		}
	})
	return errors.Join(failures...)
}

func (c *relayer) checkAtTip(ctx context.Context, earlier []pendingMsg, closing pendingMsg) (*cmttypes.LightBlock, error) {
	tip, err := c.To.Chain.Tip(ctx)
	if err != nil {
		return nil, err
	}
	return tip, checkNextAck(ctx, prover{chain: c.To.Chain, at: tip}, earlier, closing)
}

// checkNextAck proves that To's end of an ordered channel is closed already, or that the earlier messages bring it
// every acknowledgement up to the first that cannot come. That this one cannot is proven with the closing message.
func checkNextAck(ctx context.Context, to prover, earlier []pendingMsg, closing pendingMsg) error {
	end := closing.lane.to
	var channel channeltypes.Channel
	stored, err := to.prove(ctx, host.ChannelKey(end.Port, end.ID))
	if err == nil {
		err = channel.Unmarshal(stored.Value)
	}
	if err != nil || channel.State == channeltypes.CLOSED {
		return err
	}
	if stored, err = to.prove(ctx, host.NextSequenceAckKey(end.Port, end.ID)); err != nil {
		return err
	}
	if channel.Ordering != channeltypes.ORDERED || len(stored.Value) != 8 {
		return errStillOwed
	}
	next := sdk.BigEndianToUint64(stored.Value)
	for _, m := range earlier {
		if m.kind == acknowledge && m.packet.sequence == next {
			next++
		}
	}
	switch {
	case slices.Contains(closing.unwritten, next), closing.kind == timeOut && closing.packet.sequence == next:
		return nil
	case closing.kind == timeOut:
		return errStillOwed
	}
	if stored, err = to.prove(ctx, host.PacketCommitmentKey(end.Port, end.ID, next)); err == nil && len(stored.Value) > 0 {
		return errStillOwed
	}
	return err
}

// checkCommitments requires that each packet which To lists is settled by an earlier message, or is proven with the closing one to have no acknowledgement.
func (c *relayer) checkCommitments(ctx context.Context, earlier []pendingMsg, closing pendingMsg) error {
	sent, err := closing.lane.protocol.committed(ctx, c.To.Chain, closing.lane.to)
	for _, m := range earlier {
		delete(sent, m.packet.sequence)
	}
	for _, sequence := range closing.unwritten {
		delete(sent, sequence)
	}
	if err == nil && len(sent) > 0 {
		return errStillOwed
	}
	return err
}
