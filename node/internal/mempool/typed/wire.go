package typed

import "google.golang.org/protobuf/encoding/protowire"

// Fields is what is left to read of a protobuf message. Each method takes the next field if it has the number that is asked for,
// and is written as an encoder would write it: in the fewest bytes, and not at all if it is empty or 0.
// Otherwise it takes nothing and returns zero. So a message was canonical if nothing is left after its fields were asked for in order.
type Fields []byte

// Uint reads a varint.
func (f *Fields) Uint(field protowire.Number) uint64 {
	value, rest := f.head(field, protowire.VarintType)
	if value > 0 {
		*f = rest
	}
	return value
}

// Bytes reads bytes, a string or a message, without copying.
func (f *Fields) Bytes(field protowire.Number) Fields {
	if b := *f; len(b) > 1 && b[0] == byte(field)<<3|byte(protowire.BytesType) && b[1]-1 < 0x7f && int(b[1]) <= len(b)-2 { // as nearly all are
		end := 2 + int(b[1])
		*f = b[end:]
		return b[2:end:end]
	}
	size, rest := f.head(field, protowire.BytesType)
	if size == 0 || size > uint64(len(rest)) {
		return nil
	}
	*f = rest[size:]
	return rest[:size:size]
}

// head reads a tag of one byte, and the varint that follows it.
func (f *Fields) head(field protowire.Number, kind protowire.Type) (uint64, Fields) {
	if len(*f) == 0 || uint64((*f)[0]) != protowire.EncodeTag(field, kind) {
		return 0, nil
	}
	value, size := protowire.ConsumeVarint((*f)[1:])
	if size != protowire.SizeVarint(value) {
		return 0, nil
	}
	return value, (*f)[1+size:]
}

// Unpack returns the value of an encoded Any if it has that type, and otherwise nil.
func Unpack(packed Fields, url string) Fields {
	if name, value := packed.Bytes(1), packed.Bytes(2); string(name) == url && len(packed) == 0 {
		return value
	}
	return nil
}
