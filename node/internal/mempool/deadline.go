package mempool

import (
	"time"

	gogotypes "github.com/cosmos/gogoproto/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of TxRaw's body, and of that body's deadlines.
const bodyField, timeoutHeightField, timeoutTimeField = 1, 3, 5

// HasExpired reports whether the SDK would fail a transaction for its deadline, in a block of some height and time.
// It decodes nothing else, since a proposer asks it of every transaction.
func HasExpired(tx []byte, height int64, at time.Time) bool {
	body, _ := protowire.ConsumeBytes(lastField(tx, bodyField))
	if last, _ := protowire.ConsumeVarint(lastField(body, timeoutHeightField)); last > 0 && uint64(height) > last {
		return true
	}
	stamp, _ := protowire.ConsumeBytes(lastField(body, timeoutTimeField))
	var deadline time.Time
	return len(stamp) > 0 && gogotypes.StdTimeUnmarshal(&deadline, stamp) == nil && !deadline.IsZero() && deadline.Unix() != 0 && deadline.Before(at)
}

// lastField returns the encoded value that a decoder would take, or nil.
func lastField(message []byte, wanted protowire.Number) (value []byte) {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		}
		if _, _, tag := protowire.ConsumeTag(message); number == wanted {
			value = message[tag:size]
		}
		message = message[size:]
	}
	return value
}
