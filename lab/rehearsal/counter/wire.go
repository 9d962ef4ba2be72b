package counter

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Message is one of package cosmwasm.wasm.v1, kept as it is on the wire.
type Message struct {
	name    string
	encoded []byte
}

func message(name string, fields ...[]byte) *Message {
	return &Message{name, slices.Concat(fields...)}
}

func bytesField[T string | []byte](number protowire.Number, value T) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), []byte(value))
}

func intField(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

// Encoded returns the message's bytes.
func (m *Message) Encoded() []byte { return m.encoded }

// Listed returns the values of the first field. In the answer to [Newest], they are the instances' addresses.
func (m *Message) Listed() (values []string) {
	for rest := m.encoded; len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if number == 1 && kind == protowire.BytesType {
			value, _ := protowire.ConsumeString(rest[protowire.SizeTag(number):])
			values = append(values, value)
		}
		rest = rest[size:]
	}
	return values
}

//nolint:revive // these are what gogoproto asks of a message
func (m *Message) XXX_MessageName() string { return "cosmwasm.wasm.v1." + m.name }

// Marshal implements gogoproto's Marshaler.
func (m *Message) Marshal() ([]byte, error) { return m.encoded, nil }

// Unmarshal implements gogoproto's Unmarshaler.
func (m *Message) Unmarshal(encoded []byte) error { m.encoded = slices.Clone(encoded); return nil }

// Reset implements proto.Message.
func (m *Message) Reset() { m.encoded = nil }

// ProtoMessage implements proto.Message.
func (*Message) ProtoMessage() {}

func (m *Message) String() string { return m.name }
