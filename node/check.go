package node

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtstrings "github.com/cometbft/cometbft/libs/strings"
	"github.com/cometbft/cometbft/p2p"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/wired"
)

const checkFlag = "check"

// checkWiring refuses an application with which the node would run, and never be ready.
func checkWiring(app any) error {
	if _, found := wired.Of(app); !found {
		return errors.New("the application lacks x/changeover: where it is built, call wiring.Install, and then Load in place of LoadLatestVersion")
	}
	return nil
}

// checkAddresses parses what CometBFT and the SDK would only as they start.
func (h *home) checkAddresses() (err error) {
	refuse := func(setting string, why error) {
		if why != nil && !errors.As(why, new(p2p.ErrNetAddressLookup)) { // a name may resolve later
			err = errors.Join(err, fmt.Errorf("%s: %w", setting, why))
		}
	}
	listen := func(setting, address string) {
		_, port, why := net.SplitHostPort(address)
		if why == nil {
			_, why = strconv.ParseUint(port, 10, 16)
		}
		refuse(setting, why)
	}
	peers := func(setting, list, suffix string) {
		for _, peer := range cmtstrings.SplitAndTrimEmpty(list, ",", " ") {
			_, why := p2p.NewNetAddressString(peer + suffix)
			refuse("config.toml, [p2p]: "+setting, why)
		}
	}
	peers("persistent_peers", h.comet.P2P.PersistentPeers, "")
	peers("unconditional_peer_ids", h.comet.P2P.UnconditionalPeerIDs, "@127.0.0.1:1")
	if h.comet.P2P.PexReactor {
		peers("seeds", h.comet.P2P.Seeds, "")
	}
	listen("config.toml, [p2p]: laddr", strings.TrimPrefix(h.comet.P2P.ListenAddress, "tcp://"))
	for _, address := range cmtstrings.SplitAndTrimEmpty(h.comet.RPC.ListenAddress, ",", " ") {
		if network, rest, _ := strings.Cut(address, "://"); network != "unix" {
			listen("config.toml, [rpc]: laddr", rest)
		}
	}
	if h.sdk.GRPC.Enable {
		listen("app.toml, [grpc]: address", h.sdk.GRPC.Address)
	}
	if index := h.comet.TxIndex; index.Indexer == "psql" && index.PsqlConn == "" {
		refuse("config.toml, [tx_index]: psql-conn", errors.New("it is empty"))
	}
	return err
}

// check refuses whatever a start would, in the home's settings or in the application. Before an upgrade the home
// belongs to the earlier binary, so the application is built with no state, in a scratch folder that shares only the settings.
func (h *home) check(newApp servertypes.AppCreator, out io.Writer) error {
	if err := h.checkAddresses(); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "changeover-check")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	settings, err := filepath.Abs(filepath.Join(h.comet.RootDir, cmtconfig.DefaultConfigDir))
	if err != nil {
		return err
	}
	if err := os.Symlink(settings, filepath.Join(scratch, cmtconfig.DefaultConfigDir)); err != nil {
		return err
	}
	h.serverCtx.Viper.Set(flags.FlagHome, scratch)
	app := newApp(h.serverCtx.Logger, dbm.NewMemDB(), nil, h.serverCtx.Viper)
	defer app.Close()
	if err := checkWiring(app); err != nil {
		return err
	}
	f := &follower{home: h}
	if err := f.chooseParts(app, f.cometConfig()); err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, "This binary accepts these settings, and its application is wired for changeovers. The data was not opened.")
	return err
}
