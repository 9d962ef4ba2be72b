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
	knownIssue = regexp.MustCompile(`(?m)^\| \[?([A-Z]\d+)\b`)
	limit      = regexp.MustCompile(`\[([A-Z]\d+)\]\(`)
	knownBug   = regexp.MustCompile(`knownbug\.Open\w*\(t, "(\w+)"`)
)

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	tree := os.DirFS("..")
	issues := prose(t, tree, "docs/known-issues.md")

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
	marked, open := idsIn(tests.String(), knownBug), idsIn(issues, knownIssue)
	require.Subset(t, marked, open, "a known issue has no marked test")
	require.Subset(t, append(open, idsIn(limits, limit)...), marked, "a marked test is neither a known issue nor a stated limit")
}

func idsIn(text string, pattern *regexp.Regexp) (ids []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
