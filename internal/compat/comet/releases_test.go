package comet_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Much of what a release breaks still compiles. So whoever takes a new one reads it against every hook, and says there what differs.
func TestTheHooksHaveBeenReadAgainstThisRelease(t *testing.T) {
	release, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Version}}", "github.com/cometbft/cometbft").Output()
	require.NoError(t, err)
	page, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, read, _ := strings.Cut(string(page), "Each hook has been read against")
	read, _, _ = strings.Cut(read, "\n")
	require.Contains(t, read, strings.TrimSpace(string(release)))
}
