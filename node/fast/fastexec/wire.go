package fastexec

import "google.golang.org/protobuf/encoding/protowire"

// These write protobuf's fields as generated code does, which is not at all if they are empty or 0.

func appendBytes[T string | []byte](to []byte, field protowire.Number, value T) []byte {
	if len(value) == 0 {
		return to
	}
	return append(protowire.AppendVarint(protowire.AppendTag(to, field, protowire.BytesType), uint64(len(value))), value...)
}

func appendUint(to []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return to
	}
	return protowire.AppendVarint(protowire.AppendTag(to, field, protowire.VarintType), value)
}

func sizeOfBytes(length int) int { return sizeOfUint(uint64(length)) + length }

// sizeOfUint is for a field whose tag takes one byte.
func sizeOfUint(value uint64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(value)
}
