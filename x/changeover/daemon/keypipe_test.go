package daemon

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"
)

func TestAKeyThatComesOnceByAPipeReachesCometBFTAndTheSender(t *testing.T) {
	s := &start{Context: server.NewDefaultContext(), sends: true}
	config := s.Config.SetRoot(t.TempDir())
	path := config.PrivValidatorKeyFile()
	for _, file := range []string{path, config.PrivValidatorStateFile()} {
		require.NoError(t, os.MkdirAll(filepath.Dir(file), 0o700))
	}
	key := privval.GenFilePV(path, config.PrivValidatorStateFile())
	key.Save()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	go func() { _ = os.WriteFile(path, text, 0o600) }()

	done, err := s.readKeyFiles()
	require.NoError(t, err)
	require.NotNil(t, s.keys)
	require.Equal(t, key.Key.PrivKey, privval.LoadOrGenFilePV(config.PrivValidatorKeyFile(), config.PrivValidatorStateFile()).Key.PrivKey)
	done()
	require.Equal(t, path, config.PrivValidatorKeyFile())
}
