package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile/textfiletest"
	"example.org/changeover/lab/rehearsal/scenario"
)

func TestHostsAndScenariosAreTheSameHoweverTheyWereSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "typed")
	for way, saved := range textfiletest.Ways("first 127.0.0.2 4 16 24\nsecond 127.0.0.3 2 8 12 # small\n") {
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		hosts, err := readHosts(path, "first")
		require.NoError(t, err, way)
		require.Equal(t, []any{2, "first", 2.0}, []any{len(hosts), hosts[0].Name, hosts[1].Has.Cores}, way)
	}
	for way, saved := range textfiletest.Ways("[chain]\nvalidators = 7\n") {
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		s, err := scenario.Read(path)
		require.NoError(t, err, way)
		require.Equal(t, 7, s.Chain.Validators, way)
	}
}

func TestAnExponentIsNotTakenForADenomination(t *testing.T) {
	_, err := scenario.Parse("[chain]\ngas_price = '1e-2ulark'")
	require.ErrorContains(t, err, "has an exponent")
}
