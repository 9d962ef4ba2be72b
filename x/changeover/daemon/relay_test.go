package daemon

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cosmossdk.io/log"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

func withRemoteSigner(t *testing.T, home string) *start {
	s := &start{Context: server.NewDefaultContext(), sends: true}
	s.Logger = log.NewNopLogger()
	s.Config.SetRoot(home).PrivValidatorListenAddr = "tcp://" + testport.Reserve(t)
	return s
}

func TestARemoteSignerNeedsNoTemporaryFolder(t *testing.T) {
	home := filepath.Join(t.TempDir(), strings.Repeat("long", 40))
	data := filepath.Join(home, "data")
	require.NoError(t, os.MkdirAll(filepath.Join(data, socketDirPrefix+"crashed"), 0o700))
	s := withRemoteSigner(t, home)
	t.Setenv("TMPDIR", filepath.Join(home, "none"))
	stop, err := s.startRelay()
	require.NoError(t, err)
	s.removeOldSockets()

	node, err := net.Listen("unix", strings.TrimPrefix(s.Config.PrivValidatorListenAddr, "unix://"))
	require.NoError(t, err)
	relay, err := node.Accept()
	require.NoError(t, err)
	require.NoError(t, relay.Close())
	require.NoError(t, node.Close())

	stop()
	left, err := os.ReadDir(data)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAHomeWithNoDataYetHasARelay(t *testing.T) {
	s := withRemoteSigner(t, t.TempDir())
	stop, err := s.startRelay()
	require.NoError(t, err)
	defer stop()
	require.True(t, s.sends)
}

func TestANodeThatCanHaveNoRelayStillSigns(t *testing.T) {
	s := withRemoteSigner(t, os.DevNull) // under which no folder can be made
	public := s.Config.PrivValidatorListenAddr
	_, err := s.startRelay()
	require.NoError(t, err)
	require.False(t, s.sends)
	require.Equal(t, public, s.Config.PrivValidatorListenAddr)
}
