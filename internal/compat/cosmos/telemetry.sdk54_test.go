//go:build ignore

package cosmos_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

func TestOpenTelemetryReadsTheHomesFileIfThereIsOne(t *testing.T) {
	home := t.TempDir()
	stop, err := cosmos.StartOpenTelemetry(home)
	require.NoError(t, err)
	stop()
	require.NoError(t, os.Mkdir(filepath.Join(home, "config"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, "config", "otel.yaml"), []byte("["), 0o600))
	_, err = cosmos.StartOpenTelemetry(home)
	require.ErrorContains(t, err, "otel.yaml")
}
