package keyfile

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile/textfiletest"
)

func TestAKeyIsMadeOnceAndIsTheSameHoweverItIsSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node_key.json")
	made, err := NodeKey(path)
	require.NoError(t, err)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for way, saved := range textfiletest.Ways(string(text)) {
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		read, err := NodeKey(path)
		require.NoError(t, err, way)
		require.Equal(t, made, read, way)
	}
}

func TestABadKeyIsRefusedAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node_key.json")
	zeros := func(n int) string {
		return `{"priv_key": {"type": "tendermint/PrivKeyEd25519", "value": "` + base64.StdEncoding.EncodeToString(make([]byte, n)) + `"}}`
	}
	for text, cause := range map[string]string{"\r\n": "it is empty", "{}": "no priv_key", "{": path, zeros(32): "has 32 bytes", zeros(64): "is damaged"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := NodeKey(path)
		require.ErrorContains(t, err, cause)
		left, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, text, string(left))
	}
}
