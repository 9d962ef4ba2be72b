package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/wait"
)

// claimant says that it has a million blocks, and never sends one.
type claimant struct{ p2p.BaseReactor }

func (*claimant) GetChannels() []*p2p.ChannelDescriptor { return (&blocksync.Reactor{}).GetChannels() }

func (*claimant) AddPeer(peer p2p.Peer) {
	peer.TrySend(p2p.Envelope{ChannelID: blocksync.BlocksyncChannel, Message: &blocksyncproto.StatusResponse{Base: 1, Height: 1e6}})
}

func (c *claimant) Receive(e p2p.Envelope) {
	if _, asked := e.Message.(*blocksyncproto.StatusRequest); asked {
		c.AddPeer(e.Src)
	}
}

// besiege keeps 24 claimants connected to a node, however often they are dropped or it restarts.
func (p *process) besiege(chainID string) {
	target, err := p2p.NewNetAddressString(p2p.IDAddressString(p.id, p.config.P2P.ListenAddress))
	require.NoError(p.t, err)
	for range 24 {
		key, config := &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, cmtconfig.DefaultP2PConfig()
		info := p2p.DefaultNodeInfo{
			ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0), DefaultNodeID: key.ID(),
			ListenAddr: "127.0.0.1:1", Network: chainID, Version: version.TMCoreSemVer, Channels: []byte{blocksync.BlocksyncChannel}, Moniker: "stranger",
		}
		stranger, reactor := p2p.NewSwitch(config, p2p.NewMultiplexTransport(info, *key, p2p.MConnConfig(config))), &claimant{}
		reactor.BaseReactor = *p2p.NewBaseReactor("Claimant", reactor)
		stranger.AddReactor("BLOCKSYNC", reactor)
		stranger.SetNodeInfo(info)
		stranger.SetNodeKey(key)
		require.NoError(p.t, stranger.Start())
		go func() {
			defer stranger.Stop() //nolint:errcheck // it was started
			for wait.Sleep(p.t.Context(), 50*time.Millisecond) {
				_ = stranger.DialPeerWithAddress(target)
			}
		}()
	}
}

// quitter hangs before a height's first vote once its home has a file of this name, so that it leaves nobody locked on a block.
const quitter = "quitter"

func init() {
	daemons[quitter] = nodehooks.Hooks{WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return &quittingSigner{PrivValidator: s} }}
}

type quittingSigner struct {
	cmttypes.PrivValidator
	height int64
}

func (s *quittingSigner) SignVote(chain string, vote *cmtproto.Vote) error {
	if _, err := os.Stat(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], quitter)); err == nil && vote.Height > s.height {
		fmt.Println("has quit")
		select {}
	}
	s.height = vote.Height
	return s.PrivValidator.SignVote(chain, vote)
}

func TestClaimsOfHeightMoveNothing(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	witness, victim := nodes[0], nodes[3]
	nodes[2].kind = quitter
	start(nodes...)
	victim.awaitReady(3)
	victim.besiege(victim.chainID())
	victim.await("meet the strangers", func() bool {
		info, err := victim.NetInfo(t.Context())
		return err == nil && info.NPeers == 3+24
	})

	// Without proof to the contrary it stays ready, even in a stall. Validators that were locked could not say that it is one.
	nodes[1].kill()
	victim.awaitReady(witness.status().Height + 3) // which is past any vote of that one's
	require.NoError(t, os.WriteFile(nodes[2].path(quitter), nil, 0o600))
	nodes[2].awaitLog("has quit")
	nodes[2].kill()
	nodes[2].kind = witness.kind
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		require.Equal(t, nodestatus.Ready, victim.status().Stage)
	}

	// It leaves block sync when it has nothing to fetch, and the chain needs it.
	victim.kill()
	restarted := time.Now()
	start(victim, nodes[1])
	victim.awaitSignature(witness)
	t.Log("signing again after", time.Since(restarted))

	// And it fetches what it has missed from those who have it.
	start(nodes[2])
	nodes[2].awaitSignature(witness)
	victim.kill()
	witness.awaitReady(witness.status().Height + 20)
	start(victim)
	victim.awaitSignature(witness)
	require.Empty(t, victim.logLines("Restarting"))
}

func TestANodeThatListsNoPeersSyncsAmongStrangers(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, latecomer := nodes[0], nodes[1]
	latecomer.config.P2P.PersistentPeers, latecomer.config.StateSync.RPCServers = "", nil
	validator.config.Consensus.TimeoutCommit *= 4
	start(validator)
	validator.awaitReady(20)
	latecomer.besiege(validator.chainID())
	start(latecomer)
	latecomer.awaitReady(validator.status().Height)
	require.Empty(t, latecomer.logLines("Restarting"))
	t.Log(latecomer.logLines("Time to switch"))
}
