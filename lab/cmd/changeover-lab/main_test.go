package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/tool/cmdline/cmdlinetest"
)

func TestAMistakeIsNamedWithItsRemedy(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"garbage": "}{", "defaults.toml": "", "scenario.toml": "[chain]\nvalidator = 4"} {
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}
	cmdlinetest.RequireRemedies(t, rootCommand, []cmdlinetest.Mistake{
		{"rehearse --out out", "a scenario file", "give either"},
		{"rehearse scenario.toml", `"out" not set`, "rehearse --help"},
		{"rehearse absent --out out", "absent", "lab/scenarios/demo.toml"},
		{"rehearse scenario.toml --out out", "chain.validator", "lab/scenarios/demo.toml"},
		{"rehearse --random x --out out", "--random", "rehearse --help"},
		{"rehearse defaults.toml --out out --host a", "go together", "give both"},
		{"rehearse defaults.toml --out out --host a --hosts absent", "open absent", "a line for each machine"},
		{"rehearse defaults.toml --out out --host a --hosts garbage", "line 1", "a line for each machine"},
		{"audit", "0 arguments", "give just one"},
		{"audit absent", "absent holds no record", "name the folder"},
	})
}

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	cmdlinetest.RequireExamples(t, rootCommand)
}
