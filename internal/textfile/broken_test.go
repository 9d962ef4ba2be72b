package textfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileWithHalfACharacterIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "courier.toml")
	require.NoError(t, os.WriteFile(path, []byte("\xff\xfe#\x00\x3d\xd8\n\x00"), 0o600))
	_, err := Read(path)
	require.ErrorContains(t, err, "no text")
}
