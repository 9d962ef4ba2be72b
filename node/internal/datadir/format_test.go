package datadir

import (
	"bytes"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFlippedBitIsNotTakenForANewerFormat(t *testing.T) {
	data := New(t.TempDir(), nil)
	require.NoError(t, data.MarkFormat(CurrentFormat))
	mark, err := os.ReadFile(data.Path(formatFile))
	require.NoError(t, err)
	mark[bytes.Index(mark, []byte(strconv.Itoa(CurrentFormat)))] |= 4
	for _, mark := range [][]byte{mark, []byte(`{"format":3}`)} { // the second, of version 0.2.0
		require.NoError(t, os.WriteFile(data.Path(formatFile), mark, 0o600))
		format, err := data.Format()
		require.NoError(t, err)
		require.Equal(t, FirstFormat, format)
	}
}
