package textfile_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile"
)

func TestAFileIsTheSameHoweverItWasSaved(t *testing.T) {
	for _, saved := range []string{"1 é\n", "\xef\xbb\xbf1 é\n", "\xff\xfe1\x00 \x00\xe9\x00\n\x00", "\xfe\xff\x001\x00 \x00\xe9\x00\n"} {
		path := filepath.Join(t.TempDir(), "typed")
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		text, err := textfile.Read(path)
		require.NoError(t, err)
		require.Equal(t, "1 é\n", string(text))
	}
}

func TestACommentEndsWithItsLineHoweverThatEnds(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		text := strings.Join([]string{"# a", " b c # d", "", "e#f\u00a0#g"}, end)
		require.Equal(t, map[int]string{2: "b c", 4: "e#f"}, maps.Collect(textfile.Lines(text)))
	}
}
