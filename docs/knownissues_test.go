package docs_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	knownIssue = regexp.MustCompile(`(?m)^\| \[([A-Z][\d-]+)\]`)
	limit      = regexp.MustCompile(`\[([A-Z]\d+)\]\(`)
	knownBug   = regexp.MustCompile(`knownbug\.Open\w*\(t, "([\w-]+)"`)
)

// markedLimits are the limits of the fault model that a marked test shows.
var markedLimits = []string{"J19", "K1", "K14"}

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	tree := os.DirFS("..")
	issues := idsIn(prose(t, tree, "README.md"), knownIssue)

	var tests strings.Builder
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(notOurs, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		tests.Write(text)
		return err
	}))
	_, limits, _ := strings.Cut(prose(t, tree, "docs/trust.md"), "\n## Limits of the fault model\n")
	require.Subset(t, idsIn(limits, limit), markedLimits)
	require.ElementsMatch(t, append(issues, markedLimits...), idsIn(tests.String(), knownBug))
}

func idsIn(text string, pattern *regexp.Regexp) (ids []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
