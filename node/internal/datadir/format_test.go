package datadir

import (
	"bytes"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestAFlippedBitIsNotTakenForANewerFormat(t *testing.T) {
	if knownbug.Open(t, "K4-26", ErrNewerFormat.Error()) {
		return
	}
	data := New(t.TempDir(), nil)
	require.NoError(t, data.MarkFormat(CurrentFormat))
	mark, err := os.ReadFile(data.Path(formatFile))
	require.NoError(t, err)
	mark[bytes.Index(mark, []byte(strconv.Itoa(CurrentFormat)))] |= 4
	require.NoError(t, os.WriteFile(data.Path(formatFile), mark, 0o600))
	_, err = data.Format()
	require.NoError(t, err)
}
