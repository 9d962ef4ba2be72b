package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strconv"
	"strings"

	cometdb "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtnet "github.com/cometbft/cometbft/libs/net"
	cmtstrings "github.com/cometbft/cometbft/libs/strings"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/keyfile"
)

// CheckBeforeJoining is [Home.CheckSettings] for a node that has no state. It might otherwise wait for ever for
// peers that refuse it, or fetch a whole state and then fail. Any other node meets the same refusals at once.
func (h *Home) CheckBeforeJoining() error {
	if h.Data.Has(datadir.Results) {
		return nil
	}
	return h.CheckSettings()
}

// CheckSettings refuses what CometBFT and the SDK would only as they start.
func (h *Home) CheckSettings() (err error) {
	refuse := func(setting string, why error) {
		if why != nil && !errors.As(why, new(p2p.ErrNetAddressLookup)) { // a name may resolve later
			err = errors.Join(err, fmt.Errorf("%s: %w", setting, why))
		}
	}
	peers := func(setting, list, suffix string) {
		for _, peer := range cmtstrings.SplitAndTrimEmpty(list, ",", " ") {
			_, why := p2p.NewNetAddressString(peer + suffix)
			refuse("config.toml, [p2p]: "+setting, why)
		}
	}
	peers("persistent_peers", h.Comet.P2P.PersistentPeers, "")
	peers("unconditional_peer_ids", h.Comet.P2P.UnconditionalPeerIDs, "@127.0.0.1:1")
	if h.Comet.P2P.PexReactor {
		peers("seeds", h.Comet.P2P.Seeds, "")
	}
	if external := h.Comet.P2P.ExternalAddress; external != "" {
		_, why := p2p.NewNetAddressString(p2p.IDAddressString(p2p.ID(strings.Repeat("00", p2p.IDByteLength)), external))
		refuse("config.toml, [p2p]: external_address", why)
	}
	if strings.TrimSpace(h.Comet.Moniker) == "" {
		refuse("config.toml: moniker", errors.New("it is empty"))
	} else if !cmtstrings.IsASCIIText(h.Comet.Moniker) {
		refuse("config.toml: moniker", errors.New("it must be ASCII text, or peers refuse the node. It need not be the validator's name"))
	}
	for _, peer := range h.Settings.SwarmPeers {
		_, _, why := net.SplitHostPort(peer)
		refuse("app.toml, [changeover]: swarm-peers", why)
	}
	refuse("config.toml, [blocksync]: version", h.Comet.BlockSync.ValidateBasic())
	if index := h.Comet.TxIndex; index.Indexer == "psql" && index.PsqlConn == "" {
		refuse("config.toml, [tx_index]: psql-conn", errors.New("it is empty"))
	}
	refuse("config.toml: db_backend", tryBackend(cometdb.BackendType(h.Comet.DBBackend)))
	if _, why := keyfile.Read(h.Comet.PrivValidatorKeyFile()); h.Comet.PrivValidatorListenAddr == "" && !errors.Is(why, fs.ErrNotExist) {
		refuse("the consensus key", why)
	}
	return errors.Join(err, CheckServed(h.Comet), checkListeners(h))
}

// checkNoKeyIsLost comes before any is made. A home that has used a consensus key has a log of consensus.
func (h *Home) checkNoKeyIsLost() error {
	hasData := datadir.HomeHasData(h.Comet.RootDir)
	if path := h.Comet.NodeKeyFile(); keyfile.IsMissing(path) && hasData {
		return keyfile.Lost(path)
	}
	if path := h.Comet.PrivValidatorKeyFile(); h.Comet.PrivValidatorListenAddr == "" && keyfile.IsMissing(path) && hasData {
		if _, err := os.Stat(h.Comet.Consensus.WalFile()); !errors.Is(err, fs.ErrNotExist) {
			return keyfile.Lost(path)
		}
	}
	return nil
}

// CheckServed refuses what CometBFT offers, and this node does not.
func CheckServed(config *cmtconfig.Config) error {
	if config.RPC.GRPCListenAddress != "" {
		return errors.New("config.toml, [rpc]: this node does not serve CometBFT's deprecated grpc_laddr, so leave it empty, and broadcast by the gRPC server in app.toml")
	}
	return comet.CheckConfig(config)
}

func tryBackend(backend cometdb.BackendType) error {
	if backend == cometdb.GoLevelDBBackend { // which every binary has
		return nil
	}
	scratch, err := os.MkdirTemp("", "changeover-check")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	db, err := cometdb.NewDB("check", backend, scratch)
	if err != nil {
		return err
	}
	return db.Close()
}

// checkListeners cannot try their ports, which the earlier binary has.
func checkListeners(h *Home) (err error) {
	type listener struct{ setting, host string }
	taken := map[uint64][]listener{}
	listen := func(setting, address string) {
		host, text, why := net.SplitHostPort(address)
		var port uint64
		if why == nil {
			port, why = strconv.ParseUint(text, 10, 16)
		}
		if why == nil {
			why = tryHost(host)
		}
		host = plainHost(host)
		for _, other := range taken[port] {
			if port != 0 && (host == other.host || host == "" || other.host == "") {
				why = errors.New(other.setting + " has that port too")
			}
		}
		if why != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", setting, why))
			return
		}
		taken[port] = append(taken[port], listener{setting, host})
	}
	listenByScheme := func(setting, address string) {
		switch network, rest, _ := strings.Cut(address, "://"); network {
		case "unix":
		case "tcp", "tcp4", "tcp6":
			listen(setting, rest)
		default:
			err = errors.Join(err, fmt.Errorf("%s: it must begin with tcp:// or unix://", setting))
		}
	}
	for _, address := range cmtstrings.SplitAndTrimEmpty(h.Comet.RPC.ListenAddress, ",", " ") {
		listenByScheme("config.toml, [rpc]: laddr", address)
	}
	if metrics := h.Comet.Instrumentation; metrics.IsPrometheusEnabled() {
		listen("config.toml, [instrumentation]: prometheus_listen_addr", metrics.PrometheusListenAddr)
	}
	// The swarm comes after those two, and takes any free port if its own is in use. The rest come later, and would fail.
	peers := strings.TrimPrefix(h.Comet.P2P.ListenAddress, "tcp://")
	if port := h.Settings.SwarmPort; h.Settings.Store == ChunkedStore && port > 0 && taken[uint64(port)] == nil {
		host, _, _ := net.SplitHostPort(peers)
		taken[uint64(port)] = []listener{{"app.toml, [changeover]: swarm-port", plainHost(host)}}
	}
	listen("config.toml, [p2p]: laddr", peers)
	if strings.HasPrefix(peers, ":") {
		err = errors.Join(err, errors.New("config.toml, [p2p]: laddr: its host is empty"))
	}
	if address := h.Comet.PrivValidatorListenAddr; address != "" {
		network, rest := cmtnet.ProtocolAndAddress(address)
		listenByScheme("config.toml: priv_validator_laddr", network+"://"+rest)
	}
	if h.SDK.GRPC.Enable {
		listen("app.toml, [grpc]: address", h.SDK.GRPC.Address)
	}
	if h.SDK.API.Enable {
		listenByScheme("app.toml, [api]: address", h.SDK.API.Address)
	}
	return err
}

// tryHost fails for an address that is not this machine's.
func tryHost(host string) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	return listener.Close()
}

// plainHost gives one name to the usual ways of writing an address. It is empty for all of the machine's.
func plainHost(host string) string {
	switch {
	case host == "localhost":
		return "127.0.0.1"
	case net.ParseIP(host).IsUnspecified():
		return ""
	}
	return host
}
