//go:build slow

package adopter_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const library = "example.org/changeover"

// A chain in a folder of its own, which has never heard of the library, does what the guide says.
func TestAChainOutsideTheTreeFollowsTheGuide(t *testing.T) {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	chain := t.TempDir()
	run := func(script string) string {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = chain, append(os.Environ(), "CHANGEOVER="+checkout, "GOWORK=off")
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s\n%s", script, output)
		return string(output)
	}
	run(`from=$CHANGEOVER/examples/adopter
		cp -R "$from/go.mod" "$from/go.sum" "$from/app" "$from/before" .
		go mod edit -dropreplace ` + library + ` -dropreplace github.com/syndtr/goleveldb -droprequire ` + library + `
		go mod tidy`)
	require.NotContains(t, run("cat go.mod"), library)

	run(`mkdir after && cp "$CHANGEOVER/examples/adopter/after/main.go" after`)
	run(commandsOf(t, filepath.Join(checkout, "docs/adopting.md")))
	run("go build -o adopterd ./after")
	require.Contains(t, run("./adopterd --help"), "Take a new node from an empty folder to ready")
	require.Regexp(t, `=>\s+github.com/syndtr/goleveldb\s+`+regexp.QuoteMeta(pinnedLevelDB(t, checkout)), run("go version -m adopterd"))

	graph := run("go mod graph")
	require.Contains(t, graph, library+"@")
	for _, module := range []string{library + "/lab", library + "/operator", "github.com/chromedp/chromedp"} {
		require.Contains(t, run(`cat "$CHANGEOVER/lab/go.mod"`), module)
		require.False(t, strings.Contains(graph, module), "the chain has taken on %s", module)
	}
}

func commandsOf(t *testing.T, page string) (script string) {
	text, err := os.ReadFile(page)
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(text), "Depend on the library\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += block[1]
	}
	require.NotEmpty(t, script)
	return script
}

// pinnedLevelDB is the version that the library is tested with.
func pinnedLevelDB(t *testing.T, checkout string) string {
	version, err := exec.CommandContext(t.Context(), "go", "list", "-C", checkout, "-m", "-f", "{{.Replace.Version}}", "github.com/syndtr/goleveldb").Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(version))
}
