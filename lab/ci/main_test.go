package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	reapIfAsked()
	os.Exit(m.Run())
}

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
	require.Regexp(t, `\nFAIL unit apart TestFails\n.*the cause\n`, summary)
	require.Regexp(t, `\nFAIL unit crash TestDies.*\n.*exit status 3\n`, summary)
	require.Regexp(t, `\nFAIL link broken.*\n.*undefined: missing`, summary)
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

func TestAnInterruptedRunNamesItsFailuresAndLeavesNoProcess(t *testing.T) {
	root := repository(t)
	// The node has a session of its own, and its parent is gone, as on a practice network. It holds the pipe open.
	require.NoError(t, syscall.Mkfifo(filepath.Join(root, "quick", "pipe"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(root, "quick", "p_test.go"), []byte(`package p
		import ("os/exec"; "testing"; "time")
		func TestFails(t *testing.T) { t.Error("the cause") }
		func TestHangs(t *testing.T) {
			t.Log("waiting for a block")
			exec.Command("sh", "-c", "setsid sh -c 'exec sleep 600 >pipe' &").Run()
			time.Sleep(time.Hour)
		}`), 0o600))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	opened := make(chan int, 1)
	go func() {
		pipe, _ := syscall.Open(filepath.Join(root, "quick", "pipe"), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		opened <- pipe
		interrupt()
	}()

	var output strings.Builder
	passed, err := run(ctx, []string{"-root", root, "-pkg", "^quick$", "unit"}, &output)
	require.NoError(t, err)
	require.False(t, passed)
	require.Regexp(t, `(?s)waiting for a block\n.*\nFAIL unit quick: interrupted.*\nFAIL unit quick TestFails\n[^\n]*the cause\n0 passed, 2 failed\n$`, output.String())

	pipe := <-opened
	defer syscall.Close(pipe)
	require.NoError(t, syscall.SetNonblock(pipe, true))
	_, err = syscall.Read(pipe, make([]byte, 1))
	require.NoError(t, err, "the node still runs")
}

func TestTheCausesAreShortHoweverMuchWasLogged(t *testing.T) {
	noise := strings.Repeat("    node_test.go:9: a line of a node's log\n", 5000)
	var output string
	var failures []failure
	for i := range 10 {
		output += fmt.Sprintf("%[1]s=== RUN   Test%[2]d\n%[3]s    a_test.go:7: \n        \tError Trace:\t/src/wait.go:1\n        \t            \t/src/a_test.go:7\n"+
			"        \tError:      \tcause %[2]d\n%[3]s    the end of %[2]d\n%[1]s--- FAIL: Test%[2]d (1s)\n", marker, i, noise)
	}
	for i := range 10 {
		name := fmt.Sprint("Test", i)
		failures = append(failures, failure{name: name, output: outputOf(name, output)})
	}
	var lines, causes strings.Builder
	printLastLines(&lines, failures)
	printCauses(&causes, failures)
	for i := range 10 {
		require.Contains(t, lines.String(), fmt.Sprint("\tcause ", i))
		require.Contains(t, lines.String(), fmt.Sprint("the end of ", i))
		require.Contains(t, causes.String(), fmt.Sprintf("FAIL Test%[1]d\n       a_test.go:7: cause %[1]d ", i))
	}
	require.Less(t, lines.Len(), 30_000)
	require.Less(t, causes.Len(), 3_000)
}

func TestTheModulesAreThoseOfTheMakefile(t *testing.T) {
	makefile, err := os.ReadFile("../../Makefile")
	require.NoError(t, err)
	require.Contains(t, string(makefile), "\nMODULES := "+strings.Join(modules, " ")+"\n")
}
