package cli

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func TestConversionChangesOneSetting(t *testing.T) {
	for _, own := range []string{"", "[changeover]\n", "[changeover] # ours\narchive = true\nstore = 'iavl'\n", "[changeover]\n\n# store = 'old'\nstore = \"chunked\"\nstore-memory-mb = 1\n[changeover.fast]\nrpc = true\n"} {
		var settings struct{ Before, Changeover, After struct{ Store string } }
		text := withChunkedStore("[before]\nstore = 'a'\n" + own + "[after]\nstore = 'b'")
		require.NoError(t, toml.Unmarshal([]byte(text), &settings), text)
		require.Equal(t, []string{"a", "chunked", "b"}, []string{settings.Before.Store, settings.Changeover.Store, settings.After.Store})
	}
}
