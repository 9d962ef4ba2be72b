package pool

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cosmos/gogoproto/proto"
)

// ID is a transaction's whole hash. A yes rests on it, so nobody must be able to find two transactions that share one.
type ID [sha256.Size]byte

// IDOf names a transaction.
func IDOf(tx []byte) ID { return sha256.Sum256(tx) }

// prefix stands for an ID where a collision costs only time.
func (id *ID) prefix() uint64 { return binary.LittleEndian.Uint64(id[:]) }

// Size is that of an ID in a [Message].
func (id *ID) Size() int { return len(id) }

// MarshalTo puts an ID in a [Message].
func (id *ID) MarshalTo(wire []byte) (int, error) { return copy(wire, id[:]), nil }

// Unmarshal takes an ID from a [Message].
func (id *ID) Unmarshal(wire []byte) error {
	if len(wire) != len(id) {
		return fmt.Errorf("a transaction's hash has %d bytes, and not %d", len(id), len(wire))
	}
	*id = ID(wire)
	return nil
}

// Merge is for proto.Clone, with which CometBFT makes each message that it reads. The generic one cannot deal with an ID.
func (m *Message) Merge(other proto.Message) {
	if wire, err := proto.Marshal(other); err == nil {
		_ = m.Unmarshal(wire) // it was made just now
	}
}
