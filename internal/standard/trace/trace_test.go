package trace

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestartAppendsAfterTheLastWholeMark(t *testing.T) {
	path, before := filepath.Join(t.TempDir(), "trace"), Mark{Decided, 7, 100}
	require.NoError(t, os.WriteFile(path, append(before.Append(nil), "torn"...), 0o600))
	t.Setenv(Variable, path)

	Block(Decided, 8, 200) // it is still off
	stop, err := Start()
	require.NoError(t, err)
	Tx(Came, [32]byte{1, 2}, 300)
	require.NotZero(t, Now())
	stop()
	require.Zero(t, Now())

	written, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []Mark{before, {Came, 0x201, 300}}, slices.Collect(Marks(written)))
}

func TestAFileThatCannotBeWrittenIsRefusedByTheVariablesName(t *testing.T) {
	t.Setenv(Variable, filepath.Join(t.TempDir(), "no", "folder"))
	_, err := Start()
	require.ErrorContains(t, err, Variable)
	require.False(t, On())
}

func BenchmarkAMark(b *testing.B) {
	for name, path := range map[string]string{"off": "", "on": os.DevNull} {
		b.Run(name, func(b *testing.B) {
			b.Setenv(Variable, path)
			stop, err := Start()
			require.NoError(b, err)
			defer stop()
			for b.Loop() {
				Tx(Admitted, [32]byte{}, Now())
			}
		})
	}
}
