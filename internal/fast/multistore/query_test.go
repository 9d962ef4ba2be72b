package multistore_test

import (
	"testing"

	"cosmossdk.io/store/types"
	"github.com/stretchr/testify/require"
)

func TestAPrefixWithTooMuchUnderItIsRefused(t *testing.T) {
	store := newTwins(t, 1).ours
	for i := range byte(9) {
		store.GetKVStore(keys["acc"]).Set([]byte{1, i}, make([]byte, 1<<20))
	}
	height := store.Commit().Version
	_, err := store.Query(&types.RequestQuery{Path: "/acc/subspace", Data: []byte{1}, Height: height})
	require.ErrorContains(t, err, "under this prefix")
	one, err := store.Query(&types.RequestQuery{Path: "/acc/subspace", Data: []byte{1, 2}, Height: height})
	require.NoError(t, err)
	require.Greater(t, len(one.Value), 1<<20)
}
