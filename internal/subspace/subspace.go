// Package subspace answers the query for all the entries under a prefix, on either store.
package subspace

import (
	errorsmod "cosmossdk.io/errors"
	"cosmossdk.io/store/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// maxBytes bounds the memory of an answer that has no pages and no gas, and the time for which it keeps a block waiting.
const maxBytes = 8 << 20

// Encode returns all of an iterator's entries as the message Pairs, whose type the SDK does not export, or fails if they are too many. It closes the iterator.
func Encode(entries types.Iterator) ([]byte, error) {
	field := func(to []byte, number protowire.Number, content []byte) []byte {
		if len(content) == 0 {
			return to
		}
		return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), content)
	}
	pairs := []byte{}
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		if pairs = field(pairs, 1, field(field(nil, 1, entries.Key()), 2, entries.Value())); len(pairs) > maxBytes {
			return nil, errorsmod.Wrapf(types.ErrInvalidRequest, "there are more than %d MB under this prefix: ask for longer prefixes, or use the module's query, which has pages", maxBytes>>20)
		}
	}
	return pairs, entries.Error()
}
