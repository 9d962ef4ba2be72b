package knownbug

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMarkHoldsForItsFailureAndReportsIt(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"it fails":  func(t *testing.T) { t.Fatal("the bug") },
		"it panics": func(*testing.T) { panic("the bug") },
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "report")
			t.Setenv(report, path)
			if !Open(t, "X1", "the bug") {
				test(t)
				return
			}
			said, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(said), "known bug X1: "+t.Name()+" failed, as expected")
		})
	}
}

func TestAMarkHoldsForNothingElse(t *testing.T) {
	failed, bug := &exec.ExitError{}, regexp.MustCompile("the bug")
	require.ErrorContains(t, judge([]byte("the bug"), nil, bug), "the test passed")
	require.ErrorContains(t, judge([]byte("no free port"), failed, bug), `not with "the bug"`)
	require.ErrorContains(t, judge([]byte("the bug"), context.DeadlineExceeded, bug), "did not run to its end")
	require.ErrorContains(t, judge([]byte("the bug"), failed, regexp.MustCompile(".*")), "any failure")
}
