// Package docs_test checks the repository's Markdown.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)

	// notOurs are the folders that hold what is built or fetched.
	notOurs = []string{".git", ".tools", "bin", "dist", "node_modules", "out"}
)

func TestEveryRelativeLinkResolves(t *testing.T) {
	require.Empty(t, brokenLinks(t, os.DirFS("..")))
}

func TestBrokenLinksAreFound(t *testing.T) {
	require.Equal(t, []string{"a/one.md: gone.md", "a/one.md: ../two.md#gone", "a/one.md: #comment"}, brokenLinks(t, fstest.MapFS{
		"a/one.md": {Data: []byte("[x](gone.md) [x](../two.md#gone) [x](#comment)\n```\n# comment\nf[T](x)\n```\n" +
			"[x](../two.md#1-a-nodes-flag) [x](../two.md#1-a-nodes-flag-1) [x](../a) [x](https://example.org) `f[T](x)`")},
		"two.md": {Data: []byte("## 1. A node's `flag`\n## 1. A node's `flag`\n")},
	}))
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	journal := os.DirFS("../journal")
	index := prose(t, journal, "README.md")
	for _, entry := range pages(t, journal) {
		require.True(t, entry == "README.md" || strings.Contains(index, "]("+entry+")"), "journal/README.md does not list %s", entry)
	}
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	for _, page := range pages(t, tree) {
		for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, tree, page), ""), -1) {
			if target := match[1]; !strings.Contains(target, ":") && !resolves(t, tree, page, target) {
				broken = append(broken, page+": "+target)
			}
		}
	}
	return broken
}

func resolves(t *testing.T, tree fs.FS, page, target string) bool {
	t.Helper()
	file, anchor, _ := strings.Cut(target, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	if _, err := fs.Stat(tree, page); err != nil {
		return false
	}
	return anchor == "" || slices.Contains(anchors(prose(t, tree, page)), anchor)
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (names []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		name := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if seen[name]++; seen[name] > 1 {
			name = fmt.Sprintf("%s-%d", name, seen[name]-1)
		}
		names = append(names, name)
	}
	return names
}

// prose returns a page without its blocks of code.
func prose(t *testing.T, tree fs.FS, page string) string {
	t.Helper()
	text, err := fs.ReadFile(tree, page)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}

func pages(t *testing.T, tree fs.FS) (found []string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notOurs, entry.Name()):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			found = append(found, name)
		}
		return nil
	}))
	require.NotEmpty(t, found)
	return found
}
