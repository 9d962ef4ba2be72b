package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// repository has tests that end in every way, and a table that is out of date.
func repository(t *testing.T) string {
	tests := func(text string) string { return "package p\nimport (\"os\"; \"testing\")\nvar _ = os.Exit\n" + text }
	files := map[string]string{
		"lab/ci/costs.tsv": "unit\tquick\t\t1\t1\nunit\tcrash\t\t1\t1\nunit\tapart\tTestRemoved\t90\t90\nunit\tremoved\t\t1\t1\n",
		"quick/p_test.go": tests(`
			func TestPasses(t *testing.T) { print("--- FAIL: TestPasses (0s)\n") }
			func TestSkips(t *testing.T)  { t.Skip() }
			func FuzzSeeds(f *testing.F)  { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
			func Example() {
				os.Stdout.WriteString("a")
				// Output: a
			}`),
		"apart/p_test.go": tests(`
			func TestPasses(t *testing.T) { os.WriteFile(os.Getenv("KNOWN_BUGS_REPORT"), []byte("known bug X1\n"), 0o600) }
			func TestFails(t *testing.T)  { t.Run("inner", func(t *testing.T) { t.Error("the cause") }) }
			func TestExits(t *testing.T)  { os.Exit(0) }`),
		"crash/p_test.go":    tests("func TestDies(t *testing.T) { os.Exit(3) }\nfunc TestNeverRuns(t *testing.T) {}"),
		"broken/p_test.go":   tests("func TestIt(t *testing.T) { missing() }"),
		"operator/p_test.go": tests("func TestPasses(t *testing.T) {}"),
		"lab/untested/p.go":  "package p\nvar _ = missing",
		"Makefile":           incumbents + "/ics:\n",
	}
	for _, module := range modules {
		files[module+"/go.mod"], files[module+"/p.go"] = "module example.org/p\ngo 1.26\n", "package p"
	}
	root := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	return root
}

func summaryOf(t *testing.T, args ...string) (summary string, passed bool) {
	var output strings.Builder
	passed, err := run(t.Context(), args, &output)
	require.NoError(t, err)
	t.Log(output.String())
	_, summary, _ = strings.Cut(output.String(), "\nThat took")
	return summary, passed
}

func TestEveryTestIsRunAndEveryFailureIsListed(t *testing.T) {
	root := repository(t)
	summary, passed := summaryOf(t, "-root", root, "unit")
	require.False(t, passed)
	for _, line := range []string{
		"known bug X1", "SKIP unit quick TestSkips", "FAIL unit apart TestFails", "FAIL unit apart TestExits",
		"FAIL unit crash TestDies", "FAIL unit crash TestNeverRuns", "FAIL link broken", "FAIL check lab",
	} {
		require.Contains(t, summary, "\n"+line)
	}
	require.True(t, strings.HasSuffix(summary, "\n5 passed, 6 failed\n"))

	logs, err := filepath.Glob(filepath.Join(root, "out/ci/failed/*TestFails*"))
	require.NoError(t, err)
	require.Len(t, logs, 1)
	log, err := os.ReadFile(logs[0])
	require.NoError(t, err)
	require.Contains(t, string(log), "the cause")

	renewed, err := readCosts(filepath.Join(root, "out/ci/costs.tsv"))
	require.NoError(t, err)
	require.NotContains(t, renewed, key{"unit", "removed", ""})
}

func TestAChoiceOfTestsPassesUnlessItIsEmpty(t *testing.T) {
	root := repository(t)
	summary, passed := summaryOf(t, "-root", root, "-pkg", "^(quick|apart)$", "-run", "Passes", "unit")
	require.True(t, passed)
	require.Contains(t, summary, "\n2 passed, 0 failed\n")

	_, passed = summaryOf(t, "-root", root, "-pkg", "misspelt", "unit")
	require.False(t, passed)
	_, err := run(t.Context(), []string{"-root", root, "units"}, t.Output())
	require.ErrorContains(t, err, `there is no suite "units"`)
}

func TestTheModulesAreThoseOfTheMakefile(t *testing.T) {
	makefile, err := os.ReadFile("../../Makefile")
	require.NoError(t, err)
	require.Contains(t, string(makefile), "\nMODULES := "+strings.Join(modules, " ")+"\n")
}
