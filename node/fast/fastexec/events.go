package fastexec

import (
	"encoding/base64"
	"slices"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// eventsOfAPayment is room for those of its fee and of one transfer.
const eventsOfAPayment = 12

// event takes keys and values in turn.
func event(kind string, pairs ...string) abci.Event {
	attributes := make([]abci.EventAttribute, len(pairs)/2)
	for i := range attributes {
		attributes[i] = abci.EventAttribute{Key: pairs[2*i], Value: pairs[2*i+1]}
	}
	return abci.Event{Type: kind, Attributes: attributes}
}

// transferEvents are those of x/bank's SendCoins.
func transferEvents(sender, recipient, amount string) [4]abci.Event {
	return [...]abci.Event{
		event(banktypes.EventTypeCoinSpent, banktypes.AttributeKeySpender, sender, sdk.AttributeKeyAmount, amount),
		event(banktypes.EventTypeCoinReceived, banktypes.AttributeKeyReceiver, recipient, sdk.AttributeKeyAmount, amount),
		event(banktypes.EventTypeTransfer, banktypes.AttributeKeyRecipient, recipient, banktypes.AttributeKeySender, sender, sdk.AttributeKeyAmount, amount),
		event(sdk.EventTypeMessage, banktypes.AttributeKeySender, sender),
	}
}

// anteEvents are those of the SDK's ante handler.
func anteEvents(p *plainTx, collector string, signature []byte) []abci.Event {
	fee := p.fee.String()
	paid := transferEvents(p.name, collector, fee)
	return append(append(make([]abci.Event, 0, eventsOfAPayment), paid[:]...),
		event(sdk.EventTypeTx, sdk.AttributeKeyFee, fee, sdk.AttributeKeyFeePayer, p.name),
		event(sdk.EventTypeTx, sdk.AttributeKeyAccountSequence, p.name+"/"+strconv.FormatUint(p.sequence, 10)),
		event(sdk.EventTypeTx, sdk.AttributeKeySignature, base64.StdEncoding.EncodeToString(signature)))
}

// messageEvents are what BaseApp makes of those that the first message of a transaction emitted. They share nothing with them.
func messageEvents(p *plainTx, emitted []abci.Event) []abci.Event {
	heading, count := event(sdk.EventTypeMessage, sdk.AttributeKeyAction, p.action, sdk.AttributeKeySender, p.name, sdk.AttributeKeyModule, p.module), 0
	namesModule := p.module == ""
	for _, e := range emitted {
		count += len(e.Attributes) + 1
		namesModule = namesModule || slices.ContainsFunc(e.Attributes, func(a abci.EventAttribute) bool { return a.Key == sdk.AttributeKeyModule })
	}
	if namesModule {
		heading.Attributes = heading.Attributes[:2]
	}
	events, room := append(append(make([]abci.Event, 0, 1+len(emitted)), heading), emitted...), make([]abci.EventAttribute, 0, count+4)
	for i, e := range events {
		room = append(append(room, e.Attributes...), abci.EventAttribute{Key: "msg_index", Value: "0"})
		events[i].Attributes, room = slices.Clip(room), room[len(room):]
	}
	return events
}

// markIndexed changes the events that it is given. The SDK's way spells out a name for every attribute, even if all are wanted.
func (e *express) markIndexed(events []abci.Event) []abci.Event {
	if len(e.indexed) > 0 {
		return sdk.MarkEventsToIndex(events, e.indexed)
	}
	for _, event := range events {
		for i := range event.Attributes {
			event.Attributes[i].Index = true
		}
	}
	return events
}
