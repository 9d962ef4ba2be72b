package relay

import (
	"context"
	"errors"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/ibcclient"
)

// A sender whose packet wants too much gas, or room, is shunned, so that it spoils no further batches.
const (
	shunFor     = time.Hour   // if every endpoint says so
	suspectFor  = time.Minute // if some could not say
	mostShunned = 10_000
)

func wantsTooMuch(err error) bool {
	return errors.Is(err, errTooDear) || errors.Is(err, sdkerrors.ErrOutOfGas) || ibcclient.IsTooLarge(err)
}

type appealKey struct{}

func isAppeal(ctx context.Context) bool { return ctx.Value(appealKey{}) != nil }

// appeal is for a message that was said to want too much, which is on one endpoint's word. It is offered
// through each of To's endpoints alone, and its sender is shunned only if none takes it, and the packet is real.
func (c *relayer) appeal(ctx context.Context, turn turn, updates []sdk.Msg, m provenMsg, why error) outcome {
	to, agreed := c.To.Chain, 1
	if to.Endpoints() > 1 {
		agreed = 0
		for _, endpoint := range to.Prompt() {
			o := c.submit(to.Only(context.WithValue(ctx, appealKey{}, true), endpoint), turn, updates, []provenMsg{m})
			if len(o.delivered) > 0 {
				return o
			}
			if wantsTooMuch(o.err) {
				agreed++
			}
		}
	}
	c.distrustEvent(m.pendingMsg)
	if err := c.provePacket(ctx, m.pendingMsg); err != nil {
		return outcome{err: errors.Join(why, err)}
	}
	term := suspectFor
	if agreed == to.Endpoints() {
		term = shunFor
	}
	c.shunned.Add(m.sender(), time.Now().Add(term))
	c.log.Warn("leaving a sender's packets to other relayers", "sender", m.sender(), "sequence", m.packet.sequence, "for", term, "why", why)
	return outcome{err: why}
}

// provePacket shows that To sent the packet of a timeout or an acknowledgement, whose own proofs are of From's state alone.
// One endpoint may have made up both the event and the commitment, so the header is one that From's client would take.
func (c *relayer) provePacket(ctx context.Context, m pendingMsg) (failures error) {
	if m.kind != timeOut && m.kind != acknowledge {
		return nil
	}
	client, err := c.From.Chain.Client(ctx, c.From.ClientID)
	if err != nil {
		return err
	}
	key := m.lane.protocol.storeKey(channeltypes.EventTypeSendPacket, m.lane.to, m.packet.sequence)
	for endpoint := range c.To.Chain.Endpoints() {
		ctx := c.To.Chain.Only(ctx, endpoint)
		tip, err := client.VerifiedTip(ctx, c.To.Chain)
		if err == nil {
			_, err = prover{chain: c.To.Chain, at: tip}.commitment(ctx, key, m.packet.commitment[:])
		}
		if err == nil || errors.Is(err, errFalseEvent) {
			return err
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
