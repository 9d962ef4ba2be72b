package recovery

import (
	"io"
	"os"
	"os/exec"
	"runtime/pprof"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAProcessThatIsBeingProfiledSurvivesReplacingItself(t *testing.T) {
	const stage = "REPLACED_PROCESS_STAGE"
	switch os.Getenv(stage) {
	case "":
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), stage+"=before")
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
	case "before":
		t.Setenv(stage, "after")
		require.NoError(t, pprof.StartCPUProfile(io.Discard))
		require.NoError(t, ReplaceProcess())
	default:
		timer, err := unix.Getitimer(unix.ItimerProf)
		require.NoError(t, err)
		require.Zero(t, timer)
	}
}
