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

// A chain in a folder of its own, which has never heard of the library, does what the guide says for our nodes.
func TestAChainOutsideTheTreeFollowsTheGuide(t *testing.T) {
	c := newChain(t)
	c.run(`from=$CHANGEOVER/examples/adopter
		cp -R "$from/go.mod" "$from/go.sum" "$from/app" "$from/before" .
		go mod edit -dropreplace ` + library + ` -dropreplace github.com/syndtr/goleveldb -droprequire ` + library + `
		go mod tidy
		mkdir after && cp "$from/after/main.go" after`)
	c.adopt("53", "./after")
}

func TestAChainOnTheFirstReleaseOf053TakesTheModuleAndKeepsItsVersions(t *testing.T) {
	c := newChain(t)
	c.run(`from=$CHANGEOVER/examples/adopter
		cp -R "$from/app" "$from/before" .
		go mod init adopter
		go mod edit -require github.com/cosmos/cosmos-sdk@v0.53.0 -require github.com/cosmos/ibc-go/v10@v10.1.1 \
			-require cosmossdk.io/client/v2@v2.0.0-beta.9 -require cosmossdk.io/x/evidence@v0.1.1
		go mod tidy
		cp -R "$from/moduleonly" .`)
	const versions = "go list -m github.com/cosmos/cosmos-sdk github.com/cometbft/cometbft github.com/cosmos/ibc-go/v10"
	before := c.run(versions)
	require.Contains(t, before, "cosmos-sdk v0.53.0\ngithub.com/cometbft/cometbft v0.38.17")
	c.run(commandsOf(t, filepath.Join(c.checkout, "docs/adopting.md")))
	require.Equal(t, before, c.run(versions))
	require.Contains(t, c.run("go test -trimpath -vet=off -count=1 -v ./moduleonly"), "--- PASS: TestChangeover")
}

// "make sdk50-test" runs it there.
func TestTheModuleBuildsOnSDK50(t *testing.T) {
	newChain(t).run(`"$CHANGEOVER/families/generate" module50 tree && go build -C tree -trimpath ./...`)
}

// chain is a folder outside the tree, and a shell in it.
type chain struct {
	t             *testing.T
	checkout, dir string
	env           []string
}

// newChain takes the library from the folder $LIBRARY, or else packs it afresh.
func newChain(t *testing.T) *chain {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	c := &chain{t, checkout, t.TempDir(), append(os.Environ(), "CHANGEOVER="+checkout, "GOWORK=off")}
	if os.Getenv("LIBRARY") == "" {
		c.env = append(c.env, "LIBRARY="+t.TempDir())
		c.run(`"$CHANGEOVER/release/library" "$LIBRARY"`)
	}
	c.env = append(c.env,
		"GOMODCACHE="+cacheWithoutLibrary(t, c.run("go env GOMODCACHE")),
		"GOPROXY="+strings.TrimSuffix(c.run("go env GOPROXY"), ",direct")) // or Go would ask example.org itself
	return c
}

// cacheWithoutLibrary makes a module cache that shares all else with the user's. Go never fetches a version twice, so
// in theirs one run's library would stand in for the next run's, and for the release.
func cacheWithoutLibrary(t *testing.T, shared string) string {
	own := t.TempDir()
	t.Cleanup(func() { require.NoError(t, exec.Command("chmod", "-R", "u+w", own).Run()) })
	for _, folder := range []string{".", "cache/download"} {
		require.NoError(t, os.MkdirAll(filepath.Join(own, folder), 0o700))
		hosts, err := os.ReadDir(filepath.Join(shared, folder))
		require.NoError(t, err)
		for _, host := range hosts {
			if name := host.Name(); name != "cache" && name != filepath.Dir(library) {
				require.NoError(t, os.Symlink(filepath.Join(shared, folder, name), filepath.Join(own, folder, name)))
			}
		}
	}
	return own
}

func (c *chain) run(script string) string {
	cmd := exec.CommandContext(c.t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env = c.dir, c.env
	output, err := cmd.CombinedOutput()
	require.NoError(c.t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

// adopt runs the guide's commands for an SDK, and builds the daemon.
func (c *chain) adopt(sdk, daemon string) {
	t := c.t
	require.NotContains(t, c.run("cat go.mod"), library)
	c.run(strings.ReplaceAll(commandsOf(t, filepath.Join(c.checkout, "docs/adopting.md")), "-module53", "-sdk"+sdk))
	c.run("go build -trimpath -o appd " + daemon) // without paths, what was compiled serves the next run's folders too
	require.Contains(t, c.run("./appd --help"), "Take a new node from an empty folder to ready")

	linked := c.run("go version -m appd")
	require.Contains(t, linked, "github.com/cosmos/cosmos-sdk\tv0."+sdk+".")
	require.Regexp(t, `=>\s+github.com/syndtr/goleveldb\s+`+regexp.QuoteMeta(pinnedLevelDB(t, c.checkout)), linked)
	require.Regexp(t, library+`\tv\S+-sdk`+sdk+`\th1:`, linked)
	require.Equal(t, 1, strings.Count(linked, "=>"), "nothing else is replaced")

	graph := c.run("go mod graph")
	require.Contains(t, graph, library+"@")
	for _, module := range []string{library + "/lab", library + "/operator", "github.com/chromedp/chromedp"} {
		require.Contains(t, c.run(`cat "$CHANGEOVER/lab/go.mod"`), module)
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
