package doctor

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/listening"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// readyNode answers as one does, and returns its rpc.laddr and any certificate.
func readyNode(t *testing.T, network, address string, secure bool) (laddr string, certificate []byte) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&call)
		fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"stage": "ready"}}`, call.ID)
	}))
	require.NoError(t, server.Listener.Close())
	var err error
	server.Listener, err = net.Listen(network, address)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	if laddr = network + "://" + server.Listener.Addr().String(); !secure {
		server.Start()
		return laddr, nil
	}
	server.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	server.StartTLS()
	return laddr, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
}

func homeWith(t *testing.T, laddr string, certificate []byte) string {
	dir, config := t.TempDir(), fmt.Sprintf("[rpc]\nladdr = %q\n", laddr)
	if certificate != nil {
		config += "tls_cert_file = 'rpc.crt'\ntls_key_file = 'rpc.key'\n"
	}
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{"config/config.toml": {Data: []byte(config)}, "config/app.toml": {}, "config/rpc.crt": {Data: certificate}}))
	return dir
}

func stageOfNodeIn(t *testing.T, dir string) string {
	home, err := ReadHome(dir)
	require.NoError(t, err)
	return gather.AskNodes(t.Context(), []gather.Node{{RPC: home.rpc}})[0].Stage
}

func TestANodeIsFoundHoweverItsRPCListens(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, socket := range [][2]string{{"tcp", "127.0.0.1:0"}, {"tcp4", "0.0.0.0:0"}, {"tcp", ":0"}, {"unix", filepath.Join(t.TempDir(), "rpc")}} {
			laddr, certificate := readyNode(t, socket[0], socket[1], secure)
			require.Equal(t, overview.NodeReady, stageOfNodeIn(t, homeWith(t, laddr, certificate)), "%s, TLS %t", laddr, secure)
		}
	}
}

func TestAServerWithAnotherCertificateIsNotTheNode(t *testing.T) {
	laddr, _ := readyNode(t, "tcp", "127.0.0.1:0", true)
	other := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("another")})
	require.Equal(t, overview.Unanswered, stageOfNodeIn(t, homeWith(t, laddr, other)))
}

func TestANodeIsFoundWhereItListensAndNotWhereItsFileSays(t *testing.T) {
	laddr, certificate := readyNode(t, "tcp", "127.0.0.1:0", true)
	dir := homeWith(t, "unix://"+filepath.Join(t.TempDir(), "unused"), certificate)
	withdraw, err := listening.Announce(dir, &cmtconfig.RPCConfig{RootDir: dir, ListenAddress: laddr, TLSCertFile: "rpc.crt", TLSKeyFile: "rpc.key"})
	require.NoError(t, err)
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.Equal(t, overview.Unanswered, stageOfNodeIn(t, copied), "no node runs in a copy of the home")

	require.NoError(t, os.WriteFile(filepath.Join(dir, "config", "rpc.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte("renewed")}), 0o600))
	require.Equal(t, overview.NodeReady, stageOfNodeIn(t, dir))
	withdraw()
	require.Equal(t, overview.Unanswered, stageOfNodeIn(t, dir))
}
