package ibcclient

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// Two bytes of protobuf can decode to hundreds, so an answer is measured before it is decoded.
const (
	largestAnswer = 16 << 20
	mostFields    = 1 << 18
	// A simulation has every event of a whole batch.
	mostSimulatedFields = 1 << 20
)

var errAnswerTooLarge = errors.New("the answer is too large")

// countFields counts the strings and messages within a message, at any depth, until they are more than most. It takes for a message
// whatever begins like one, and is no stricter than the generated decoders, so it never counts fewer than they would allocate.
func countFields(message []byte, most int) (count int) {
	for len(message) > 0 && count <= most {
		var tag, length uint64
		switch tag, message = cutVarint(message); protowire.Type(tag & 7) {
		case protowire.VarintType:
			_, message = cutVarint(message)
		case protowire.Fixed32Type:
			message = message[min(4, len(message)):]
		case protowire.Fixed64Type:
			message = message[min(8, len(message)):]
		case protowire.StartGroupType, protowire.EndGroupType:
		case protowire.BytesType:
			if length, message = cutVarint(message); length > uint64(len(message)) {
				return count
			}
			count += 1 + countFields(message[:length], most-count-1)
			message = message[length:]
		default:
			return count
		}
	}
	return count
}

// cutVarint drops the bits that overflow, as the generated decoders do. The standard one refuses them.
func cutVarint(data []byte) (value uint64, rest []byte) {
	for i, b := range data[:min(len(data), binary.MaxVarintLen64)] {
		if value |= uint64(b&0x7f) << (7 * i); b < 0x80 {
			return value, data[i+1:]
		}
	}
	return 0, nil
}
