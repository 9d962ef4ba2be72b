package node_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsLeaveTheNodeFilesOfItsOwn(t *testing.T) {
	const files = 400
	p := newNetwork(t, 1, 0)[0]
	rest := p.serveREST()
	p.writeConfig()
	p.launch(exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh",
		os.Args[0], "start", "--home", p.config.RootDir, "--log_no_color", "--grpc.address", p.grpc, "--minimum-gas-prices="+p.gasPrice))
	p.codeByREST(rest, payment(t, 1))
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}} // a busy node would ignore a public one for a while
	for range files / 2 {
		for _, address := range []string{p.rpc, p.grpc, rest} {
			conn, err := stranger.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
		}
	}
	require.Zero(t, p.codeByREST(rest, payment(t, 2)))
	p.submit(payment(t, 3))
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid))
	require.NoError(t, err)
	require.Less(t, len(open), files*3/4)
	require.Empty(t, p.logLines("too many open files"))
}
