package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStrangersBytesCannotMakeATornRecordLookFollowed(t *testing.T) {
	torn := encodeRecord(7, slices.Concat([]byte("a value: "), encodeRecord(8, []byte("forged")), []byte("the next key")))
	clear(torn[:recordHeaderBytes]) // its first page never reached the disk
	require.False(t, followed(torn, 7))
	require.True(t, followed(append(torn, encodeRecord(8, []byte("true"))...), 7))
}
