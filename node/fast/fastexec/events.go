package fastexec

import (
	"encoding/base64"
	"slices"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// events is a list that is being written.
type events struct {
	list       []abci.Event
	attributes []abci.EventAttribute // those of the next event, with room for the rest
	indexed    indexed
	msgIndex   string // of the message in hand; empty for the ante handler
}

// indexed has the attributes that app.toml wants indexed, as "type.key". If it is empty all are, and if it is nil none are.
type indexed map[string]bool

// add takes keys and values in turn.
func (e *events) add(kind string, pairs ...string) {
	all := e.attributes
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, abci.EventAttribute{Key: pairs[i], Value: pairs[i+1]})
	}
	if e.msgIndex != "" {
		all = append(all, abci.EventAttribute{Key: "msg_index", Value: e.msgIndex})
	}
	for i := range all {
		all[i].Index = e.indexed != nil && (len(e.indexed) == 0 || e.indexed[kind+"."+all[i].Key])
	}
	e.list, e.attributes = append(e.list, abci.Event{Type: kind, Attributes: slices.Clip(all)}), all[len(all):]
}

// transfer adds those of x/bank's SendCoins.
func (e *events) transfer(sender, recipient, amount string) {
	e.add(banktypes.EventTypeCoinSpent, banktypes.AttributeKeySpender, sender, sdk.AttributeKeyAmount, amount)
	e.add(banktypes.EventTypeCoinReceived, banktypes.AttributeKeyReceiver, recipient, sdk.AttributeKeyAmount, amount)
	e.add(banktypes.EventTypeTransfer, banktypes.AttributeKeyRecipient, recipient, banktypes.AttributeKeySender, sender, sdk.AttributeKeyAmount, amount)
	e.add(sdk.EventTypeMessage, banktypes.AttributeKeySender, sender)
}

// message adds what BaseApp makes of those that one of a transaction's messages has emitted.
func (e *events) message(k *kind, index int, signer string, emitted []abci.Event) {
	e.msgIndex = strconv.Itoa(index)
	heading := []string{sdk.AttributeKeyAction, k.url, sdk.AttributeKeySender, signer, sdk.AttributeKeyModule, k.module}
	if k.module == "" || slices.ContainsFunc(emitted, namesModule) {
		heading = heading[:4]
	}
	e.add(sdk.EventTypeMessage, heading...)
	for _, event := range emitted {
		e.attributes = append(e.attributes, event.Attributes...)
		e.add(event.Type)
	}
}

func namesModule(event abci.Event) bool {
	return slices.ContainsFunc(event.Attributes, func(a abci.EventAttribute) bool { return a.Key == sdk.AttributeKeyModule })
}

// outcome is the result that a transaction has if it succeeds, in one allocation with room for the events of a payment.
type outcome struct {
	result abci.ExecTxResult
	events events
	signer string

	eventRoom     [12]abci.Event
	attributeRoom [28]abci.EventAttribute
}

// foresee writes the events of the SDK's ante handler, and then those of the message if it is to be executed as a payment.
func (e *express) foresee(tx *signedTx, asPayment bool) *outcome {
	var room [320]byte
	spelt := strconv.AppendUint(append(append(room[:0], tx.name...), '/'), tx.Sequence, 10)
	claimEnd := len(spelt)
	spelt = base64.StdEncoding.AppendEncode(spelt, tx.Signature)
	signatureEnd := len(spelt)
	spelt = append(append(spelt, tx.Fee.Digits...), tx.Fee.Denom...)
	feeEnd := len(spelt)
	spelt = append(append(spelt, tx.coin.Digits...), tx.coin.Denom...)
	coinEnd := len(spelt)
	text := string(append(spelt, tx.paid.Recipient...))

	o, fee := &outcome{signer: text[:len(tx.name)]}, text[signatureEnd:feeEnd]
	o.events = events{list: o.eventRoom[:0], attributes: o.attributeRoom[:0], indexed: e.indexed}
	if fee != "" {
		o.events.transfer(o.signer, e.collectorName(), fee)
	}
	o.events.add(sdk.EventTypeTx, sdk.AttributeKeyFee, fee, sdk.AttributeKeyFeePayer, o.signer)
	o.events.add(sdk.EventTypeTx, sdk.AttributeKeyAccountSequence, text[:claimEnd])
	o.events.add(sdk.EventTypeTx, sdk.AttributeKeySignature, text[claimEnd:signatureEnd])
	if asPayment {
		o.events.message(tx.kind, 0, o.signer, nil)
		o.events.transfer(o.signer, text[coinEnd:], text[feeEnd:coinEnd])
	}
	return o
}

func (o *outcome) complete(wanted, used uint64, data []byte) *abci.ExecTxResult {
	o.result = abci.ExecTxResult{GasWanted: int64(wanted), GasUsed: int64(used), Data: data, Events: o.events.list}
	return &o.result
}
