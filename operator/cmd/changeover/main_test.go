package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/internal/tool/cmdline/cmdlinetest"
)

// Mistakes that only a live chain can reveal are in lab/e2e/tools_test.go.
func TestAMistakeIsNamedWithItsRemedy(t *testing.T) {
	website := httptest.NewServer(http.NotFoundHandler())
	defer website.Close()
	const nowhere = "http://127.0.0.1:1"
	t.Chdir(t.TempDir())
	courier := func(top string) string {
		return fmt.Sprintf("%s\n[chain]\nid='a-1'\nrpc=[%[2]q]\ngas_price='1aaa'\nclients=['07-tendermint-0']\n[provider]\nid='b-1'\nrpc=[%[2]q]\ngas_price='1bbb'\nclients=['07-tendermint-0']", top, nowhere)
	}
	for name, text := range map[string]string{
		"garbage":                "}{",
		"good.key":               strings.Repeat("11", 32),
		"down.toml":              courier("key_file='good.key'"),
		"mistyped.toml":          courier("keyfile='good.key'"),
		"keyless.toml":           courier("key_file='absent.key'"),
		"bad-key.toml":           courier("key_file='garbage'"),
		"taken.toml":             courier(fmt.Sprintf("key_file='good.key'\nstatus_addr=%q", website.Listener.Addr())),
		"no-plan.json":           `{"messages": [{"@type": "/cosmos.bank.v1beta1.MsgSend"}]}`,
		"bad-plan.json":          `{"messages": [{"@type": "/changeover.v1.MsgPlan", "plan": {}}]}`,
		"bad/config/config.toml": "}{",
		"bad/endpoints.json":     "{}",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}

	type mistake = cmdlinetest.Mistake
	mistakes := []mistake{
		{"stats", `unknown command "stats"`, "status"},
		{"completion bush", `unknown command "bush"`, "give one of bash"},
		{"propose plot", `unknown command "plot"`, "give one of"},
		{"status extra", `"extra"`, "status --help"},
		{"status --follow ://", "is neither a host:port", "write one such as"},
		{"status --config down.toml", "cannot read a-1", "name a node of it that is up"},
		{"doctor --config down.toml", "cannot read a-1", "name a node of it that is up"},
		{"doctor --home absent", "absent/config/config.toml", "name the folder"},
		{"doctor --home bad", "bad/config/config.toml", "fix the file"},
		{"propose plan --to moon", `"moon" is no source`, "give one of follow, list, module, provider"},
		{"propose plan --to follow", "--min-opted-in has no default", "such as 1/2"},
		{"propose plan --min-opted-in 1/2 --daily-turnover 1/2", "at most 1/3", "change that flag"},
		{"propose plan --list roster.txt --power-cap 1/4", "different sources", "--to follow"},
		{"propose plan --to list", "no roster is named", "--list ROSTER"},
		{"propose plan --to staking --pay 1/10", "--pay is for a list", "--list ROSTER"},
		{"propose plan --list roster.txt --consumer 7", "different sources", "--list ROSTER"},
		{"peers", "0 arguments", "give just one"},
		{"propose plan --margin 95", "--margin", "write a share"},
		{"propose plan --margin 2/3", "margin is 2/3", "must be more than 2/3"},
		{"propose plan --patience soon", "--patience", "plan --help"},
		{"propose plan --bonus lots", "--bonus", "write an amount"},
		{"propose plan --bonus 1e6ulark", "has an exponent", "write the number in full"},
		{"propose plan --bonus 0.5lark", "--bonus", "write a whole number"},
		{"propose plan --pay 10", "--pay", "write a share"},
		{"propose plan --pay 0,1", "--pay", "write a share"},
		{"propose plan --min-opted-in 1/2 --allow ,", "names nobody", "leave it out"},
		{"status --node http://127.0.0.1:1/key#more", "has a #", "%23"},
		{"propose check", "0 arguments", "give just one"},
		{"propose check absent", "open absent", "name a file"},
		{"propose check garbage", "not a proposal", "draft one"},
		{"propose check no-plan.json", "no MsgPlan", "draft one"},
		{"propose check bad-plan.json", "names no source", "fix it"},
		{"serve --listen " + website.Listener.Addr().String(), "already in use", "that is free"},
		{"serve --listen localhost:0 --config down.toml", "cannot read a-1", "name a node of it that is up"},
		{"view --listen " + website.Listener.Addr().String(), "already in use", "that is free"},
		{"view --listen localhost:0 --node " + nowhere, "connection refused", "a node that is up"},
		{"view --listen localhost:0 --node " + website.URL, "404", "usually on port 26657"},
		{"view --listen localhost:0 --node unix:///node.sock", "unix socket", "give one on TCP"},
		{"export --trust-level 1/4", "is no trust level", "write a fraction"},
		{"courier", `"config" not set`, "courier --help"},
		{"courier --config absent", "open absent", "docs/reference/courier.toml"},
		{"courier --config keyless.toml", "absent.key", "put a mnemonic"},
		{"courier --config bad-key.toml", "neither a mnemonic nor", "put one of them"},
		{"courier --config taken.toml", "status_addr", "that is free"},
	}
	for _, command := range []string{"status", "doctor", "export", "serve --listen localhost:0", "propose consumer", "propose plan", "propose launch", "propose cancel", "propose check 1", "trust", "peers roster.txt"} {
		mistakes = append(mistakes,
			mistake{command + " --node " + nowhere, "connection refused", "check that the node is up"},
			mistake{command + " --node " + website.URL, "no CometBFT RPC answers at " + website.URL, "usually 26657"},
			mistake{command + " --node ://", "is neither a host:port", "write one such as"},
			mistake{command + " --config absent", "open absent", "docs/reference/courier.toml"},
			mistake{command + " --config mistyped.toml", "line 1: unknown key keyfile", "docs/reference/courier.toml"},
			mistake{command + " --config down.toml --provider " + nowhere, "named twice", "give only one"},
			mistake{command + " --rehearsal absent", "absent/endpoints.json", "name the --out"},
			mistake{command + " --rehearsal bad", "lacks the chain", "name the --out"},
		)
	}
	cmdlinetest.RequireRemedies(t, rootCommand, mistakes)
}

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	cmdlinetest.RequireExamples(t, rootCommand)
}

func TestTheShellIsToldWhatMayComeNext(t *testing.T) {
	for line, offered := range map[string]string{"doc": "doctor", "propose plan --to h": "provider", "status --wat": "--watch"} {
		var stdout, stderr strings.Builder
		require.Zero(t, cmdline.Run(t.Context(), rootCommand(), append([]string{cobra.ShellCompRequestCmd}, strings.Fields(line)...), &stdout, &stderr))
		require.Contains(t, stdout.String(), offered)
	}
}
