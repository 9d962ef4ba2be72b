//go:build ignore

package ready

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/lp2p"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/wait"
)

func TestASignerThatDialsByNoiseSignsAndGrants(t *testing.T) {
	const chainID = "larkspur-1"
	public, own, nodeKeyFile := testport.Reserve(t), "tcp://"+testport.Reserve(t), filepath.Join(t.TempDir(), "node_key.json")
	nodeKey, err := p2p.LoadOrGenNodeKey(nodeKeyFile)
	require.NoError(t, err)
	nodeID, err := lp2p.IDFromPrivateKey(nodeKey.PrivKey)
	require.NoError(t, err)
	identity := ed25519.GenPrivKey()
	signerID, err := lp2p.IDFromPrivateKey(identity)
	require.NoError(t, err)

	endpoint, err := privval.NewSignerListener(own, cmtlog.NewNopLogger())
	require.NoError(t, err)
	client, err := privval.NewSignerClient(endpoint, chainID)
	require.NoError(t, err)
	defer func() { _ = endpoint.Stop() }()
	relay, err := NewRelayAs(nodeKeyFile, "noise://"+signerID.String()+"@"+public, own, log.NewNopLogger())
	require.NoError(t, err)
	go relay.Run(t.Context())

	converted, err := lp2p.PrivateKeyFromCosmosKey(identity)
	require.NoError(t, err)
	transport, err := noise.New(noise.ID, converted, nil)
	require.NoError(t, err)
	dial := func() (net.Conn, error) {
		plain, err := net.Dial("tcp", public)
		if err != nil {
			return nil, err
		}
		return transport.SecureOutbound(t.Context(), plain, nodeID) // which fails unless the relay has the node's key
	}
	key := cmttypes.NewMockPV()
	signer := privval.NewSignerServer(privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), dial, privval.SignerDialerEndpointConnRetries(1000)), chainID, key)
	require.NoError(t, signer.Start())
	defer func() { _ = signer.Stop() }()

	got, err := privval.NewRetrySignerClient(client, 1000, 100*time.Millisecond).GetPubKey()
	require.NoError(t, err)
	require.Equal(t, key.PrivKey.PubKey(), got)
	grantee := ed25519.GenPrivKey().PubKey()
	for decided := int64(10); wait.Sleep(t.Context(), pollInterval); decided++ { // it asks at no height that an earlier process may have had signed
		if grant, _ := relay.granter(chainID)(grantee, decided); grant != nil {
			granted, err := grant.Grantee(got, chainID, decided+1)
			require.NoError(t, err)
			require.Equal(t, grantee, granted)
			return
		}
	}
}
