package load

import (
	"bytes"
	"strconv"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/scenario"
)

// Daemon is how the load differs on a team's own chain. Its payments are the bank's, and some are its own messages instead.
type Daemon struct {
	FirstUser  uint64                    `json:"first_user"` // the account number of the population's first
	PaymentGas uint64                    `json:"payment_gas"`
	Messages   []scenario.EncodedMessage `json:"messages"`
}

func (cfg Config) firstUser() uint64 {
	if cfg.Daemon != nil {
		return cfg.Daemon.FirstUser
	}
	return population.AccountNumber(0)
}

// pick returns the message, from 1, that a draw between 0 and 1 falls on, or 0 for a payment.
func (d *Daemon) pick(draw float64) int {
	for i, message := range d.Messages {
		if draw -= message.Share; draw < 0 {
			return i + 1
		}
	}
	return 0
}

func (d *Daemon) intent(o order, recipient string, on Chain) intent {
	if o.template == 0 {
		return intent{kind: o.kind, gas: d.PaymentGas, messages: func(sender string) ([]sdk.Msg, error) {
			return []sdk.Msg{&banktypes.MsgSend{FromAddress: sender, ToAddress: recipient, Amount: sdk.NewCoins(sdk.NewInt64Coin(on.Denom, o.amount))}}, nil
		}}
	}
	template := d.Messages[o.template-1]
	return intent{kind: o.kind, gas: template.Gas, messages: func(sender string) ([]sdk.Msg, error) {
		return []sdk.Msg{Blanks{Sender: sender, Recipient: recipient, Number: o.number}.Fill(template.Message, on.Prefix)}, nil
	}}
}

// Blanks are what changes from one use of a template to the next.
//
// The load knows none of a team's types, so the daemon encodes each template once, with stand-ins in
// the blanks. A stand-in is as long as whatever replaces it, so the encoding's lengths stay true.
type Blanks struct {
	Sender, Recipient string
	Number            uint64
}

const leastNumber = 100_000_000 // they all have nine digits

func standIns(prefix string) Blanks {
	address := func(word string) string { return sdk.MustBech32ifyAddressBytes(prefix, []byte(word)) }
	return Blanks{Sender: address("the sender's blank.."), Recipient: address("the recipient's one."), Number: 818_273_645}
}

func (b Blanks) number() string { return strconv.FormatUint(leastNumber+b.Number%(9*leastNumber), 10) }

// WithStandIns makes a template into a message that its daemon can encode.
func WithStandIns(template, prefix, denom string) string {
	b := standIns(prefix)
	return strings.NewReplacer("{sender}", b.Sender, "{recipient}", b.Recipient, "{number}", b.number(), "{denom}", denom).Replace(template)
}

// Fill puts the blanks in the place of their stand-ins.
func (b Blanks) Fill(encoded rehearsable.Message, prefix string) sdk.Msg {
	old := standIns(prefix)
	for _, swap := range [][2]string{{old.Sender, b.Sender}, {old.Recipient, b.Recipient}, {old.number(), b.number()}} {
		encoded.Value = bytes.ReplaceAll(encoded.Value, []byte(swap[0]), []byte(swap[1]))
	}
	return (*opaque)(&encoded)
}

// opaque is a message of a type that is not linked here.
type opaque rehearsable.Message

func (m *opaque) Reset()                   { *m = opaque{} }
func (m *opaque) String() string           { return m.TypeURL }
func (*opaque) ProtoMessage()              {}
func (m *opaque) Marshal() ([]byte, error) { return m.Value, nil }

func (m *opaque) XXX_MessageName() string { return strings.TrimPrefix(m.TypeURL, "/") } //nolint:revive // gogoproto's name
