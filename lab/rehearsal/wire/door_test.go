package wire

import (
	"net"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/stretchr/testify/require"
)

func TestADoorTellsItsCallersApart(t *testing.T) {
	n := newNetwork(t)
	keys := map[string]crypto.PrivKey{"a": ed25519.GenPrivKey(), "b": ed25519.GenPrivKey(), "node": ed25519.GenPrivKey()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, err := n.OpenDoor(Door{To: "node", Listen: "127.0.0.1:0", Target: listener.Addr().String(), Keys: keys})
	require.NoError(t, err)
	shakeHands := func(own, other string) func(net.Conn, error) net.Conn {
		return func(plain net.Conn, err error) net.Conn {
			require.NoError(t, err)
			t.Cleanup(func() { plain.Close() })
			secret, err := conn.MakeSecretConnection(plain, keys[own])
			require.NoError(t, err)
			require.Equal(t, keys[other].PubKey(), secret.RemotePubKey())
			return secret
		}
	}
	a, fromA := shakeHands("a", "node")(net.Dial("tcp", address)), shakeHands("node", "a")(listener.Accept())
	b, fromB := shakeHands("b", "node")(net.Dial("tcp", address)), shakeHands("node", "b")(listener.Accept())

	heal := n.Partition("a")
	send(a, hello)
	send(b, hello)
	requireArrives(t, fromB, hello)
	requireSilent(t, fromA)
	heal()
	requireArrives(t, fromA, hello)
}
