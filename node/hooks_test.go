package node_test

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const hooksPage = "../docs/reference/cometbft.md"

var (
	recount = flag.Bool("recount", false, "renew the counts in "+hooksPage)

	countedRow = regexp.MustCompile(`(?m)^(\|.*\| )(\d+) \|$`)
	linkedPath = regexp.MustCompile(`\(\.\./\.\./node/([^)]+)\)`)
	innerPart  = regexp.MustCompile(`cometbft/cometbft(-db|/(consensus|blocksync|mempool|evidence|statesync|state|store|node|proxy|rpc/core|rpc/jsonrpc/server))"`)
)

// sources returns the text of each file at or under a path, but for tests and generated code.
func sources(t *testing.T, root string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".pb.go") {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func TestThePageOfHooksIsTrue(t *testing.T) {
	page, err := os.ReadFile(hooksPage)
	require.NoError(t, err)
	listed := map[string]bool{}
	renewed := countedRow.ReplaceAllStringFunc(string(page), func(row string) string {
		lines := 0
		for _, link := range linkedPath.FindAllStringSubmatch(row, -1) {
			for path, text := range sources(t, link[1]) {
				listed[path], lines = true, lines+bytes.Count(text, []byte("\n"))
			}
		}
		cells := countedRow.FindStringSubmatch(row)
		if said, _ := strconv.Atoi(cells[2]); !*recount {
			require.InEpsilon(t, lines, said, 0.2, "%s\nRun this test with -recount.", row)
		}
		return fmt.Sprintf("%s%d |", cells[1], (lines+5)/10*10)
	})
	if *recount {
		require.NoError(t, os.WriteFile(hooksPage, []byte(renewed), 0o600))
	}
	for path, text := range sources(t, ".") {
		require.True(t, listed[path] || !innerPart.Match(text), "%s imports %s, and is not in %s", path, innerPart.Find(text), hooksPage)
	}
}
