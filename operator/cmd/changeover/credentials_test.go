package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
)

// toolProcess runs the test binary as the tool, so that all that it prints is seen.
func toolProcess(t *testing.T, args ...string) *exec.Cmd {
	self, err := os.Executable()
	require.NoError(t, err)
	cmd := exec.CommandContext(t.Context(), self, args...)
	cmd.Args[0] = "changeover"
	return cmd
}

// leaveRunning returns what reads the process's output so far.
func leaveRunning(t *testing.T, args ...string) (output func() string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	cmd := toolProcess(t, args...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Wait(), log.Close() })
	return func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
}

func awaitPage(t *testing.T, address, wanted string) (page string) {
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + address)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		page = string(text)
		return strings.Contains(page, wanted)
	}, ibcclienttest.Patience, 50*time.Millisecond, "%s never had %q", address, wanted)
	return page
}

func withSecrets(server string) string {
	return "http://SECRETuser:SECRET,word@" + strings.TrimPrefix(server, "http://") + "/SECRETpath?key=SECRET,SECRETmore"
}

func TestNoCredentialIsPrintedOrServed(t *testing.T) {
	node := withSecrets(withIdleModule(t, ibcclienttest.Start(t, "alder-1")))
	other := withSecrets(withIdleModule(t, ibcclienttest.Start(t, "birch-2")))
	nowhere, status, page := testport.Reserve(t), testport.Reserve(t), testport.Reserve(t)
	dead := withSecrets(nowhere)
	website := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "1 listing.json?SECRET") }))
	defer website.Close()
	config := func(rpc string) string {
		return fileWith(t, fmt.Sprintf("key_file=%q\nstatus_addr=%q\n[chain]\nid='alder-1'\nrpc=[%q]\ngas_price='0.001stake'\nclients=['07-tendermint-0']\n"+
			"[[link]]\nid='birch-2'\ngas_price='0.001stake'\nclients=['07-tendermint-0']\nrpc=%s", fileWith(t, hex.EncodeToString(ibcclienttest.Key(0).Key)), status, node, rpc))
	}
	down := config(fmt.Sprintf("[%q]", dead))

	courier := leaveRunning(t, "courier", "--config", down)
	serve := leaveRunning(t, "serve", "--config", down, "--listen", page, "--follow", dead, "--follow", dead+"2")
	shown := []string{awaitPage(t, status+"/status", nowhere), awaitPage(t, status+"/metrics", "unreachable"), awaitPage(t, page+"/view.json", nowhere+" (#2)"), awaitPage(t, page+"/metrics", "alder-1")}
	for _, args := range [][]string{
		{"status", "--node", dead},
		{"status", "--node", "ftp" + dead},
		{"status", "--node", dead + `"`},
		{"status", "--node", withSecrets(website.URL)},
		{"status", "--node", node, "--link", dead},
		{"status", "--node", node, "--follow", "ftp" + dead},
		{"status", "--json", "--config", down, "--follow", dead},
		{"doctor", "--config", down},
		{"doctor", "--config", config(fmt.Sprintf("[%q]", "ftp"+dead))},
		{"doctor", "--config", config(fmt.Sprintf("[%q]", dead[len("http://"):]))},
		{"doctor", "--config", config(fmt.Sprintf("%q", dead))},
		{"doctor", "--config", config(fmt.Sprintf("[%s]", dead))},
		{"trust", "--node", node, "--node", dead},
		{"trust", "--node", node, "--node", other},
		{"peers", dead, "--node", node},
		{"peers", withSecrets(website.URL), "--node", node},
	} {
		output, _ := toolProcess(t, args...).CombinedOutput()
		require.NotEmpty(t, output, args)
		shown = append(shown, string(output))
	}
	for _, text := range append(shown, courier(), serve()) {
		assert.NotContains(t, text, "SECRET")
	}
}
