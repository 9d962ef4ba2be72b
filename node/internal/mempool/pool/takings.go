package pool

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/typed"
)

// takings are the most that a transaction can take from its signers' balances: every coin that its messages name, and a fee that is theirs to pay.
// They are read from the encoding, so that any module's messages count and none is decoded.
type takings struct {
	coins, fee []typed.Coin
	// unknown is set if it spends another account's coins, or does not name them as coins.
	unknown bool
}

// deepestCoin is far beyond where any message names one.
const deepestCoin = 8

func takingsOf(tx []byte) (t takings) {
	const body, messages, auth, fee, amount, payer, granter = 1, 1, 2, 2, 1, 3, 4
	for packed := range fieldsOf(fieldOf(tx, body), messages) {
		switch url := string(fieldOf(packed, 1)); {
		case strings.HasSuffix(url, ".MsgSendPacket"):
			t.unknown = true
		case !mempool.IsProtocol(url):
			t.search(fieldOf(packed, 2), deepestCoin, true)
		case strings.HasSuffix(url, ".MsgSubmitProposal"), strings.HasSuffix(url, ".MsgDeposit"):
			t.search(fieldOf(packed, 2), deepestCoin, false) // what a proposal carries runs later, and not at its sender's cost
		}
	}
	if fee := fieldOf(fieldOf(tx, auth), fee); fieldOf(fee, payer) == nil && fieldOf(fee, granter) == nil {
		for encoded := range fieldsOf(fee, amount) {
			if coin, ok := typed.ParseCoin(encoded); ok {
				t.fee = append(t.fee, coin)
			}
		}
	}
	return t
}

// search adds a message's coins. Those of a message that it carries, as authz's does, are another signer's.
func (t *takings) search(message []byte, depth int, runsCarried bool) {
	for value := range fieldsOf(message, anyField) {
		coin, isCoin := typed.ParseCoin(value)
		switch isCarried := bytes.HasPrefix(fieldOf(value, 1), []byte("/")); {
		case isCoin:
			t.coins = append(t.coins, coin)
		case depth == 0:
		case !isCarried:
			t.search(value, depth-1, runsCarried)
		case runsCarried:
			var carried takings
			carried.search(fieldOf(value, 2), depth-1, true)
			t.unknown = t.unknown || carried.unknown || len(carried.coins) > 0
		}
	}
}

// from charges all of it to each signer.
func (t takings) from(e *entry) debts {
	sums := debts{}
	add := func(account string) {
		for _, coin := range slices.Concat(t.coins, t.fee) {
			of := purse{account, string(coin.Denom)}
			sum := sums[of]
			sums[of] = *addUpTo(&sum, &coin.Amount)
		}
	}
	for _, c := range e.claims {
		add(c.account)
	}
	for _, signer := range e.unorderedSigners {
		add(string(signer))
	}
	return sums
}

const anyField protowire.Number = 0

// fieldsOf yields a field's strings, bytes or messages, as far as the encoding is that of a message.
func fieldsOf(message []byte, wanted protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(message) > 0 {
			number, kind, tag := protowire.ConsumeTag(message)
			if tag < 0 || kind == protowire.StartGroupType {
				return
			}
			size := protowire.ConsumeFieldValue(number, kind, message[tag:])
			if size < 0 {
				return
			}
			if kind == protowire.BytesType && (wanted == anyField || number == wanted) {
				if value, _ := protowire.ConsumeBytes(message[tag:]); !yield(value) {
					return
				}
			}
			message = message[tag+size:]
		}
	}
}

func fieldOf(message []byte, wanted protowire.Number) (last []byte) {
	for value := range fieldsOf(message, wanted) {
		last = value
	}
	return last
}
