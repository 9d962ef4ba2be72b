package main

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/courier"
)

// unnamedFile is a configuration as 0.1.0 documented it.
func unnamedFile(t *testing.T, p *ibcclienttest.Pair, ofLink ...string) string {
	list := ""
	for _, address := range ofLink {
		list += fmt.Sprintf("%q,", "http://"+address)
	}
	return fileWith(t, fmt.Sprintf("key_file = %q # ours\n[chain]\nid = %q\nrpc = [%q]\ngas_price = '0.001stake'\n[[link]]\nid = %q\nrpc = [%s]\ngas_price = '0.001stake'\n",
		fileWith(t, hex.EncodeToString(ibcclienttest.Key(0).Key)), p.A.ID(), withIdleModule(t, p.A), p.B.ID(), list))
}

func connect(t *testing.T, a, b *ibcclienttest.Chain) *ibcclient.Link {
	link := &ibcclient.Link{A: ibcclient.End{Chain: a.Chain, Sender: a.NewAccount()}, B: ibcclient.End{Chain: b.Chain, Sender: b.NewAccount()}}
	require.NoError(t, link.Connect(t.Context(), ibcclient.ClientOptions{}))
	return link
}

func requireRefusal(t *testing.T, path, reason string, more ...string) (report string) {
	t.Helper()
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	exit, report, complaints := runTool(t, append([]string{"courier", "name-clients", "--config", path}, more...)...)
	require.Equal(t, cmdline.ExitFailed, exit, report)
	require.Contains(t, complaints, reason)
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(before), string(after))
	return report
}

func TestACourierStartsOnlyOnceItsClientsAreNamed(t *testing.T) {
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.Start(t, "birch-2")}
	path := unnamedFile(t, p, p.B.RPC, p.B.RPC)
	_, err := ibcclient.CreateClient(t.Context(), p.B.NewAccount(), p.A.Chain, ibcclient.ClientOptions{}) // the oldest
	require.NoError(t, err)
	requireRefusal(t, path, "open the link first")
	link := connect(t, p.A, p.B)
	channel, err := link.OpenTransfer(t.Context())
	require.NoError(t, err)

	output, err := toolProcess(t, "courier", "--config", path).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "run `changeover courier name-clients --config "+path)
	_, report, _ := runTool(t, "doctor", "--config", path)
	require.Contains(t, report, "The courier would not start")

	for _, said := range []string{channel.B.String(), "already named"} {
		output, err = toolProcess(t, "courier", "name-clients", "--config", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), said)
		t.Logf("%s", output)
		cfg, err := courier.LoadConfig(path)
		require.NoError(t, err)
		require.Equal(t, map[string][]string{p.A.ID(): {link.A.ClientID}, p.B.ID(): {link.B.ClientID}}, cfg.NamedClients())
		require.NotEmpty(t, cfg.Links[0].Trust)
		require.Empty(t, cfg.Chain.Trust, "it is on one endpoint's word, and would outrank any that is added")
	}

	// This is how 0.1.0 wrote it, with shares for clients that were not named.
	spent := fmt.Sprintf(`{"birch-2: gas for clients of alder-1": [{"hour": %q, "gas": 123456, "shares": {"place 0": 1000}}],
		"birch-2: gas for clients of alder-1, on the word of endpoint 1 and the other chain's 1, each client's own": [{"hour": %[1]q, "gas": 5, "shares": {"07-tendermint-0": 5}}]}`,
		time.Now().UTC().Truncate(time.Hour).Format(time.RFC3339))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "file.spending.json"), []byte(spent), 0o600))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	status := testport.Reserve(t)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "status_addr = %q\n%s", status, text), 0o600))
	leaveRunning(t, "courier", "--config", path)
	awaitPage(t, status+"/status", `"gas_spent": 123456`)
	awaitPage(t, status+"/status", `"client `+link.B.ClientID)

	handoff := p.A.SwapValidators()
	require.Eventually(t, func() bool {
		client, err := p.B.Client(t.Context(), link.B.ClientID)
		return err == nil && client.Height() >= handoff
	}, ibcclienttest.Patience, 50*time.Millisecond)
}

func TestNeitherAStrangerNorALiarChoosesTheClients(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{}) // the stranger's, and the oldest
	requireRefusal(t, unnamedFile(t, p, p.B.RPC, testport.Reserve(t)), "every endpoint must be heard")
	impostor := ibcclienttest.Start(t, p.B.ID())
	connect(t, impostor, ibcclienttest.Start(t, p.A.ID())) // with the same ids
	requireRefusal(t, unnamedFile(t, p, impostor.RPC), "cannot be shown to follow")

	ours := connect(t, p.A, p.B)
	path, keep := unnamedFile(t, p, p.B.RPC), courier.Pair{Link: p.B.ID(), Theirs: ours.B.ClientID, Ours: ours.A.ClientID}.String()
	require.Contains(t, requireRefusal(t, path, "2 pairs of clients are in use"), "--keep "+keep)
	requireRefusal(t, unnamedFile(t, p, impostor.RPC), "2 pairs of clients are in use") // which it cannot hide on the chain
	requireRefusal(t, path, "07-tendermint-9", "--keep", p.B.ID()+"=07-tendermint-9,07-tendermint-1")

	exit, _, complaints := runTool(t, "courier", "name-clients", "--config", path, "--keep", keep)
	require.Zero(t, exit, complaints)
	cfg, err := courier.LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, map[string][]string{p.A.ID(): {ours.A.ClientID}, p.B.ID(): {ours.B.ClientID}}, cfg.NamedClients())
}
