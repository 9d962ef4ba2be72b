package courier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
)

func TestReadKey(t *testing.T) {
	addressOf := func(text string) (string, error) {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		key, err := readKey(path)
		if err != nil {
			return "", err
		}
		return sdk.AccAddress(key.PubKey().Address()).String(), nil
	}
	// BIP 39's first test vector.
	fromWords, err := addressOf(strings.Repeat("abandon\n", 11) + "about\n")
	require.NoError(t, err)
	require.Equal(t, "cosmos19rl4cm2hmr8afy4kldpxz3fka4jguq0auqdal4", fromWords)

	_, err = addressOf(strings.Repeat("ab", 32) + "\n")
	require.NoError(t, err)

	_, err = addressOf("almost a secret")
	require.ErrorContains(t, err, "neither a mnemonic nor")
	require.NotContains(t, err.Error(), "almost")
}
