// Package undecoded looks into a protobuf message without decoding it, and allocates nothing. Two bytes on the wire can decode to hundreds.
package undecoded

import "google.golang.org/protobuf/encoding/protowire"

// A Number is a field's.
type Number = protowire.Number

// A Path has the numbers of the fields that lead to one.
type Path = []Number

// Each shows visit every value of one wire type at a path, without its tag or length. It fails if a message on the way is malformed.
func Each(message []byte, path Path, wanted protowire.Type, visit func(value []byte)) error {
	for len(message) > 0 {
		number, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return protowire.ParseError(length)
		}
		field := message[:length]
		if message = message[length:]; number != path[0] {
			continue
		}
		_, _, tagLength := protowire.ConsumeTag(field)
		value := field[tagLength:]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if len(path) == 1 && kind == wanted {
			visit(value)
		} else if len(path) > 1 && kind == protowire.BytesType {
			if err := Each(value, path[1:], wanted, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// Count returns how many strings, byte strings and messages there are at all of the paths together.
func Count(message []byte, paths ...Path) (items int, _ error) {
	for _, path := range paths {
		if err := Each(message, path, protowire.BytesType, func([]byte) { items++ }); err != nil {
			return 0, err
		}
	}
	return items, nil
}
