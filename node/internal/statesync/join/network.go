package join

import (
	"cmp"
	"context"
	"net"
	"sync"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/pex"
	"github.com/cometbft/cometbft/statesync"
	"github.com/cometbft/cometbft/version"

	"example.org/changeover/internal/commas"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

// connect joins the chain's network under the node's own name and address, as a
// peer that speaks of nothing but state.
func connect(ctx context.Context, config Config, snapshots *reactor, announcer *swarmseam.Announcer) (disconnect func(), err error) {
	settings := config.Comet.P2P
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(config.NodeKey.ID(), settings.ListenAddress))
	if err != nil {
		return nil, err
	}
	info := nodeInfo(config)
	transport := p2p.NewMultiplexTransport(info, *config.NodeKey, p2p.MConnConfig(settings))
	sw := p2p.NewSwitch(settings, transport)
	sw.SetLogger(log.NewNopLogger()) // it would call each step of its own end an error
	p2p.SwitchPeerFilters(whileRunning(sw))(sw)
	sw.SetNodeInfo(info)
	sw.SetNodeKey(config.NodeKey)
	sw.AddReactor("STATESYNC", snapshots)
	sw.AddReactor(swarmseam.ReactorName, announcer)
	sw.AddReactor(mux.ReactorName, mux.New(swarmseam.Announcements()))
	sw.AddReactor(dial.StraysName, dial.Strays())
	if settings.PexReactor {
		book := pex.NewAddrBook(settings.AddrBookFile(), settings.AddrBookStrict)
		book.AddPrivateIDs(commas.Split(settings.PrivatePeerIDs))
		sw.SetAddrBook(book)
		sw.AddReactor("PEX", pex.NewReactor(book, &pex.ReactorConfig{Seeds: commas.Split(settings.Seeds)}))
	}
	if err := transport.Listen(*address); err != nil {
		return nil, err
	}
	if err := sw.Start(); err != nil {
		_ = transport.Close()
		return nil, err
	}

	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() { snapshots.keepAsking(ctx) })
	go config.KeepPeers(ctx, sw)
	return func() {
		cancel()
		asking.Wait()
		_ = sw.Stop()
		_ = transport.Close()
	}, nil
}

// whileRunning has a switch hang up on a handshake that ends after it has stopped. It would leave that connection
// open and unserved, and the peer would refuse the node's next switch as a duplicate.
func whileRunning(sw *p2p.Switch) p2p.PeerFilterFunc {
	return func(p2p.IPeerSet, p2p.Peer) error {
		if !sw.IsRunning() {
			return net.ErrClosed
		}
		return nil
	}
}

func nodeInfo(config Config) p2p.DefaultNodeInfo {
	settings := config.Comet.P2P
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   config.NodeKey.ID(),
		ListenAddr:      cmp.Or(settings.ExternalAddress, settings.ListenAddress),
		Network:         config.Genesis.ChainID,
		Version:         version.TMCoreSemVer,
		Channels:        append([]byte{statesync.SnapshotChannel, statesync.ChunkChannel}, mux.Channels...),
		Moniker:         config.Comet.Moniker,
	}
	if settings.PexReactor {
		info.Channels = append(info.Channels, pex.PexChannel)
	}
	return info
}
