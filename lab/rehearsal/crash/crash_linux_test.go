package crash

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessDiesAtTheTrapAndNoSooner(t *testing.T) {
	for _, mode := range []string{"exe", "pie"} {
		t.Run(mode, func(t *testing.T) {
			program := filepath.Join(t.TempDir(), "steps")
			output, err := exec.CommandContext(t.Context(), "go", "build", "-buildmode", mode, "-o", program, "./testdata/steps").CombinedOutput()
			require.NoError(t, err, "%s", output)
			_, err = InCommit(program)
			require.ErrorContains(t, err, "has no function")
			trap, err := inFunction(program, "main.save")
			require.NoError(t, err)

			cmd := exec.CommandContext(t.Context(), program)
			in, err := cmd.StdinPipe()
			require.NoError(t, err)
			out, err := cmd.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, cmd.Start())
			said := bufio.NewReader(out)
			fmt.Fprintln(in, 1)
			for _, want := range []string{"stored 1\n", "saved 1\n"} {
				line, err := said.ReadString('\n')
				require.NoError(t, err)
				require.Equal(t, want, line)
			}

			require.NoError(t, trap.Set(cmd.Process.Pid))
			require.NoError(t, trap.Set(cmd.Process.Pid))
			fmt.Fprintln(in, 2)
			require.NoError(t, in.Close())
			rest, err := io.ReadAll(said)
			require.NoError(t, err)
			require.Equal(t, "stored 2\n", string(rest))
			require.EqualError(t, cmd.Wait(), "signal: killed")
		})
	}
}
