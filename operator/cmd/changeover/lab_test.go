package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/tool/cmdline"
)

func TestTheToolLinksNothingThatInjectsFaults(t *testing.T) {
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	packages := strings.Fields(string(listed))
	require.Contains(t, packages, "example.org/changeover/operator/courier")
	for _, name := range packages {
		require.NotRegexp(t, `^example\.org/changeover/(lab|node|internal/larkspur)(/|$)`, name)
	}
}

// TestMain lets a link to the test's binary stand for the tool.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "changeover" {
		main()
	}
	m.Run()
}

func TestTheLaboratoryTakesTheProcessOver(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	require.NoError(t, os.Symlink(self, filepath.Join(dir, "changeover")))
	run := func(line string) (string, *os.ProcessState) {
		cmd := exec.CommandContext(t.Context(), "changeover", strings.Fields(line)...)
		output, _ := cmd.CombinedOutput()
		return string(output), cmd.ProcessState
	}

	output, ended := run("rehearse demo.toml --out out")
	require.Equal(t, cmdline.ExitBadInput, ended.ExitCode())
	require.Contains(t, output, "needs the program changeover-lab")
	require.Contains(t, output, "run `make install-lab`")

	require.NoError(t, os.WriteFile(filepath.Join(dir, labProgram), []byte("#!/bin/sh\necho $$ \"$@\"\nexit 7"), 0o700))
	for typed, passed := range map[string]string{
		"rehearse demo.toml --out out --set a=b": "rehearse demo.toml --out out --set a=b",
		"audit -h":                               "audit -h",
		"help audit":                             "audit --help",
		"__complete rehearse demo.toml --o":      "__complete rehearse demo.toml --o",
	} {
		output, ended := run(typed)
		require.Equal(t, strconv.Itoa(ended.Pid())+" "+passed+"\n", output)
		require.Equal(t, 7, ended.ExitCode())
	}
}
