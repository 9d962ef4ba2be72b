// Package stored reads the module's collections.
package stored

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
)

// OrZero takes the result of a Get, and gives the zero value if there is none.
func OrZero[V any](value V, err error) (V, error) {
	if errors.Is(err, collections.ErrNotFound) {
		err = nil
	}
	return value, err
}

// OrNil takes the result of a Get, and gives nil if there is no value.
func OrNil[V any](value V, err error) (found *V, _ error) {
	if err == nil {
		found = &value
	}
	return OrZero(found, err)
}

// Values lists a map's, by key.
func Values[K, V any](ctx context.Context, from collections.Map[K, V]) (values []V, err error) {
	err = from.Walk(ctx, nil, func(_ K, value V) (stop bool, _ error) {
		values = append(values, value)
		return false, nil
	})
	return values, err
}
