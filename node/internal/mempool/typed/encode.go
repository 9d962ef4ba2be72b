package typed

import "google.golang.org/protobuf/encoding/protowire"

// These write protobuf's fields as generated code does, which is not at all if they are empty or 0.

// AppendBytes writes bytes, a string or a message.
func AppendBytes[T ~string | ~[]byte](to []byte, field protowire.Number, value T) []byte {
	if len(value) == 0 {
		return to
	}
	return append(protowire.AppendVarint(protowire.AppendTag(to, field, protowire.BytesType), uint64(len(value))), value...)
}

// AppendUint writes a varint.
func AppendUint(to []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return to
	}
	return protowire.AppendVarint(protowire.AppendTag(to, field, protowire.VarintType), value)
}

// SizeOfBytes is for a field whose tag takes one byte.
func SizeOfBytes(length int) int { return SizeOfUint(uint64(length)) + length }

// SizeOfUint is for a field whose tag takes one byte.
func SizeOfUint(value uint64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(value)
}
