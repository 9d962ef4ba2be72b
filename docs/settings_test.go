package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The source is read as text, since it lies in two modules and in packages that this one may not import.
var (
	structTag    = regexp.MustCompile("`" + `(?:mapstructure|toml):"([\w-]+)`)
	protoField   = regexp.MustCompile(`(?m)^  (?:repeated )?[\w.]+ (\w+) = \d+`)
	templateLine = regexp.MustCompile(`(?m)^([a-z-]+) = (.*)$`)
	settingRow   = regexp.MustCompile("(?m)^\\| (`[^|]*)\\|([^|]*)\\|")
	settingName  = regexp.MustCompile(`[\w-]+`)
)

// settings says which types each section of the reference describes, and which files declare them.
var settings = []struct {
	heading, files string
	types          []string
}{
	{"`[changeover]` in app.toml", "node/internal/home/*.go", []string{"Settings"}},
	{"`[changeover.fast]` in app.toml", "node/fast/*.go", []string{"appSettings"}},
	{"The plan", "proto/changeover/v1/*.proto", []string{"Plan", "StakingTerms"}},
	{"Rules", "proto/changeover/v1/*.proto", []string{"Rules"}},
	{"A list", "proto/changeover/v1/*.proto", []string{"ListTerms", "ListedValidator"}},
	{"A followed chain", "proto/changeover/follow/v1/terms/*.proto", []string{"Terms"}},
	{"A provider", "proto/changeover/provider/v1/terms/*.proto", []string{"Terms"}},
	{"Another module", "proto/changeover/v1/*.proto", []string{"ModuleTerms"}},
	{"The module, with depinject", "proto/changeover/module/v1/*.proto", []string{"ModuleConfig"}},
	{"The courier", "operator/courier/*.go", []string{"Config"}},
	{"Each chain's table", "operator/courier/*.go", []string{"ChainConfig"}},
}

func TestTheReferenceHasEverySettingAndNoOther(t *testing.T) {
	for _, section := range settings {
		t.Run(section.heading, func(t *testing.T) {
			code, rows := source(t, section.files), documented(t, section.heading)
			var declared []string
			for _, name := range section.types {
				body := regexp.MustCompile(`(?ms)^(type ` + name + ` struct|message ` + name + `) \{$.*?^\}`).FindString(code)
				require.NotEmpty(t, body, "%s does not declare %s", section.files, name)
				declared = slices.Concat(declared, idsIn(body, structTag), idsIn(body, protoField))
			}
			require.ElementsMatch(t, declared, slices.Collect(maps.Keys(rows)), "list A is the code's, and B is that of docs/reference/settings.md")
		})
	}
}

func TestTheReferenceGivesTheDefaultsThatInitWrites(t *testing.T) {
	for _, section := range settings {
		if !strings.HasSuffix(section.heading, "app.toml") {
			continue
		}
		rows, lines := documented(t, section.heading), templateLine.FindAllStringSubmatch(source(t, section.files), -1)
		require.NotEmpty(t, lines, "%s has no template", section.files)
		for _, line := range lines {
			require.Equal(t, "`"+line[2]+"`", rows[line[1]], "the default of %s in docs/reference/settings.md", line[1])
		}
	}
}

// documented returns each setting under a heading of the reference, with its default.
func documented(t *testing.T, title string) map[string]string {
	t.Helper()
	_, section, found := strings.Cut(prose(t, os.DirFS("."), "reference/settings.md"), "# "+title+"\n")
	require.True(t, found, "docs/reference/settings.md has no heading %q", title)
	section, _, _ = strings.Cut(section, "\n#")
	rows := map[string]string{}
	for _, row := range settingRow.FindAllStringSubmatch(section, -1) {
		for _, name := range settingName.FindAllString(row[1], -1) {
			rows[name] = strings.TrimSpace(row[2])
		}
	}
	return rows
}

// source joins the files that match a pattern, but for tests.
func source(t *testing.T, pattern string) string {
	t.Helper()
	tree := os.DirFS("..")
	names, err := fs.Glob(tree, pattern)
	require.NoError(t, err)
	var all strings.Builder
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			text, err := fs.ReadFile(tree, name)
			require.NoError(t, err)
			all.Write(text)
		}
	}
	return all.String()
}
