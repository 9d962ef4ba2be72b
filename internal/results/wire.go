package results

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Results are indexed, matched and spelt as they are encoded. To decode a payment's makes a hundred objects.

// Fields of ResponseFinalizeBlock and ExecTxResult.
const (
	BlockEventField   = 1
	BlockResultField  = 2
	BlockAppHashField = 5
	ResultEventField  = 7
)

// CutField splits off a message's first field. A number's value is its encoding. What is malformed ends the message.
func CutField(message []byte) (number protowire.Number, value, rest []byte) {
	if len(message) >= 2 && message[0]|message[1] < 0x80 { // as nearly all are
		switch end := 2 + int(message[1]); protowire.Type(message[0] & 7) {
		case protowire.VarintType:
			return protowire.Number(message[0] >> 3), message[1:2], message[2:]
		case protowire.BytesType:
			if end <= len(message) {
				return protowire.Number(message[0] >> 3), message[2:end], message[end:]
			}
		}
	}
	number, kind, size := protowire.ConsumeField(message)
	if size < 0 {
		return 0, nil, nil
	}
	if value = message[protowire.SizeTag(number):size]; kind == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	return number, value, message[size:]
}

// Event is one that is encoded.
type Event []byte

// Events yields those of an encoded ExecTxResult.
func Events(result []byte) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for unread := result; len(unread) > 0; {
			number, value, rest := CutField(unread)
			if unread = rest; number == ResultEventField && !yield(value) {
				return
			}
		}
	}
}

// Type points into the event.
func (e Event) Type() []byte {
	const kind = 1 // which is encoded first
	if number, value, _ := CutField(e); number == kind {
		return value
	}
	return nil
}

// An Attribute points into its event.
type Attribute struct {
	Key, Value []byte
	Index      bool
}

// Attributes yields them in their order.
func (e Event) Attributes() iter.Seq[Attribute] {
	const attribute = 2
	return func(yield func(Attribute) bool) {
		for unread := []byte(e); len(unread) > 0; {
			number := protowire.Number(attribute)
			value, rest := cutShort(unread, attribute)
			if value == nil {
				number, value, rest = CutField(unread)
			}
			if unread = rest; number == attribute && !yield(attributeIn(value)) {
				return
			}
		}
	}
}

func attributeIn(unread []byte) (a Attribute) {
	const key, value, index = 1, 2, 3
	if a.Key, unread = cutShort(unread, key); len(unread) > 0 { // as nearly all are encoded
		if a.Value, unread = cutShort(unread, value); string(unread) == "\x18\x01" {
			return Attribute{a.Key, a.Value, true}
		}
	}
	for len(unread) > 0 {
		number, field, rest := CutField(unread)
		switch unread = rest; number {
		case key:
			a.Key = field
		case value:
			a.Value = field
		case index:
			a.Index = numberIn(field) != 0
		}
	}
	return a
}

// cutShort takes nothing, unless a message begins with that field and it has under 128 bytes.
func cutShort(message []byte, number byte) (value, rest []byte) {
	if len(message) < 2 || message[0] != number<<3|byte(protowire.BytesType) || message[1] >= 0x80 || int(message[1]) > len(message)-2 {
		return nil, message
	}
	return message[2 : 2+message[1]], message[2+message[1]:]
}

func numberIn(field []byte) uint64 {
	number, _ := binary.Uvarint(field)
	return number
}
