// Package seed plays a seed node: it follows no chain, and only tells nodes of each other, by CometBFT's own peer exchange.
package seed

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/pex"
	"github.com/cometbft/cometbft/version"
)

// Config is one seed node.
type Config struct {
	ChainID string
	Key     ed25519.PrivKey
	Listen  string // host:port
	Public  string // host:port, that it gives out
	Home    string
}

// Run serves until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	key := p2p.NodeKey{PrivKey: cfg.Key}
	address, err := p2p.NewNetAddressString(p2p.IDAddressString(key.ID(), cfg.Listen))
	if err != nil {
		return err
	}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0), Version: version.TMCoreSemVer,
		DefaultNodeID: key.ID(), ListenAddr: cfg.Public, Network: cfg.ChainID, Channels: []byte{pex.PexChannel}, Moniker: "seed",
	}
	settings := config.DefaultP2PConfig()
	settings.AllowDuplicateIP, settings.MaxNumInboundPeers = true, 1000
	transport := p2p.NewMultiplexTransport(info, key, p2p.MConnConfig(settings))
	book := pex.NewAddrBook(filepath.Join(cfg.Home, "addrbook.json"), false)

	sw := p2p.NewSwitch(settings, transport)
	sw.SetLogger(log.NewFilter(log.NewTMLogger(os.Stdout), log.AllowInfo()))
	sw.SetNodeInfo(info)
	sw.SetNodeKey(&key)
	sw.SetAddrBook(book)
	sw.AddReactor("PEX", pex.NewReactor(book, &pex.ReactorConfig{SeedMode: true}))
	if err := errors.Join(transport.Listen(*address), sw.Start()); err != nil {
		return err
	}
	<-ctx.Done()
	return errors.Join(sw.Stop(), transport.Close())
}
