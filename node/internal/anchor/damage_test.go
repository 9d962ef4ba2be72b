package anchor

import (
	"bytes"
	"os"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

func TestAnAnchorWithAFlippedBitIsNotBelieved(t *testing.T) {
	file := File{Config: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), ChainID: "chain"}
	cmtconfig.EnsureRoot(file.Config.RootDir)
	require.NoError(t, file.Save(123, make([]byte, 32)))
	text, err := os.ReadFile(file.Path())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file.Path(), bytes.Replace(text, []byte(":123"), []byte(":923"), 1), 0o600))
	require.Zero(t, file.Read().Height, "the false height is believed")
}
