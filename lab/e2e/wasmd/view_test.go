//go:build slow

package wasmd

import (
	"bufio"
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/viewcheck"
)

// startView returns its address. It is left running while the node restarts.
func (n *node) startView() string {
	cmd := exec.CommandContext(n.t.Context(), filepath.Join(binDir, "changeover"), "view", "--listen", "127.0.0.1:0",
		"--node", n.config.RPC.ListenAddress, "--rest", n.rest, "--grpc", n.grpc)
	cmd.Stderr = n.t.Output()
	output, err := cmd.StdoutPipe()
	require.NoError(n.t, err)
	require.NoError(n.t, cmd.Start())
	n.t.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(n.t, err)
	_, address, _ := strings.Cut(strings.TrimSpace(line), " at ")
	return address
}

// requireNamed goes back to the blocks from before the module.
func requireNamed(t *testing.T, view string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	page, _, err := viewcheck.Check(ctx, view, 1)
	require.NoError(t, err)
	require.NotEmpty(t, page.Active)
}
