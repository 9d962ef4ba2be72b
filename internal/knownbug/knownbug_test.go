package knownbug

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMarkedTestNeverFailsAndSaysHowItEnded(t *testing.T) {
	for name, c := range map[string]struct {
		test func(*testing.T)
		says string
	}{
		"it fails":  {func(t *testing.T) { t.Fatal("the bug") }, "failed, as expected"},
		"it panics": {func(*testing.T) { panic("the bug") }, "failed, as expected"},
		"it passes": {func(*testing.T) {}, "PASSED"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "report")
			t.Setenv(report, path)
			if !Open(t, "X1") {
				c.test(t)
				return
			}
			said, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(said), "known bug X1: "+t.Name()+" "+c.says)
		})
	}
}
