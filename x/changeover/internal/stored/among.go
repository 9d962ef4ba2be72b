package stored

import (
	"context"
	"errors"

	"cosmossdk.io/collections"

	"example.org/changeover/handoff"
)

// Among visits the records of some keys, perhaps twice. It walks the map while that is the smaller, and otherwise
// looks each key up. So a map of few records costs little, and one that strangers can fill costs no more than the keys do.
func Among[V any](ctx context.Context, records collections.Map[[]byte, V], keys handoff.AddressSet, visit func(handoff.Address, V)) error {
	left := len(keys) + 1
	err := records.Walk(ctx, nil, func(key []byte, record V) (stop bool, _ error) {
		if len(key) == len(handoff.Address{}) && keys[handoff.Address(key)] {
			visit(handoff.Address(key), record)
		}
		left--
		return left == 0, nil
	})
	if err != nil || left > 0 {
		return err
	}
	for _, key := range keys.Sorted() {
		switch record, err := records.Get(ctx, key[:]); {
		case err == nil:
			visit(key, record)
		case !errors.Is(err, collections.ErrNotFound):
			return err
		}
	}
	return nil
}
