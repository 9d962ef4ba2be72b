package history

import (
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/lab/audit/verify"
)

// The audit imports none of the code that it checks, so it reads the module's messages off the wire.

// A Heartbeat is a validator's claim, in a block, to hold the state after a height.
type Heartbeat struct {
	Validator verify.Address
	Height    int64
	AppHash   []byte
	Leaving   bool // it is a notice that the validator is stopping, and no claim to be ready
}

// Unmarshal reads a MsgHeartbeat.
func (h *Heartbeat) Unmarshal(message []byte) error {
	const validator, height, appHash, leaving = 1, 3, 4, 8
	_, address, err := bech32.DecodeAndConvert(string(bytesField(message, validator)))
	copy(h.Validator[:], address)
	h.Height, h.AppHash, h.Leaving = intField(message, height), bytesField(message, appHash), intField(message, leaving) != 0
	return err
}

// A hubProof is a proof of something in the hub's state, which a courier brought to the chain.
type hubProof struct {
	proof  []byte
	height int64
}

// Unmarshal reads a MsgProveLaunch or a MsgProveChannel.
func (p *hubProof) Unmarshal(message []byte) error {
	const entry = 2
	*p = proofIn(bytesField(message, entry))
	return nil
}

// A queueProof shows the updates that the hub had made and not yet sent, or that there were none.
type queueProof hubProof

// Unmarshal reads a MsgProveNewest.
func (p *queueProof) Unmarshal(message []byte) error {
	const queue = 4
	*p = queueProof(proofIn(bytesField(message, queue)))
	return nil
}

// A followProof names a header of the hub, and the operator whose record it shows there.
type followProof struct {
	height   int64
	operator string
}

// Unmarshal reads a MsgProveOptIn.
func (p *followProof) Unmarshal(message []byte) error {
	const height, record, operator = 3, 5, 1
	*p = followProof{intField(message, height), string(bytesField(bytesField(message, record), operator))}
	return nil
}

// A setProof shows the set that the header names, and has no operator.
type setProof followProof

// Unmarshal reads a MsgProveSet.
func (p *setProof) Unmarshal(message []byte) error {
	const height = 3
	p.height = intField(message, height)
	return nil
}

func proofIn(entry []byte) hubProof {
	const proof, proofHeight = 2, 3
	return hubProof{bytesField(entry, proof), intField(entry, proofHeight)}
}

func bytesField(message []byte, number protowire.Number) []byte {
	value, _ := protowire.ConsumeBytes(field(message, number, protowire.BytesType))
	return value
}

func intField(message []byte, number protowire.Number) int64 {
	value, _ := protowire.ConsumeVarint(field(message, number, protowire.VarintType))
	return int64(value)
}

// field returns a field's encoded value, or nil. As in any protobuf decoder, the last one counts.
func field(message []byte, number protowire.Number, kind protowire.Type) (value []byte) {
	for len(message) > 0 {
		foundNumber, foundKind, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		}
		if foundNumber == number && foundKind == kind {
			_, _, tag := protowire.ConsumeTag(message)
			value = message[tag:size]
		}
		message = message[size:]
	}
	return value
}
