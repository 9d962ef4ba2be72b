package node

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"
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
		_, _, why := net.SplitHostPort(strings.TrimPrefix(address, "tcp://"))
		refuse(setting, why)
	}
	isSeparator := func(r rune) bool { return r == ',' || r == ' ' }
	for _, peer := range strings.FieldsFunc(h.comet.P2P.PersistentPeers, isSeparator) {
		_, why := p2p.NewNetAddressString(peer)
		refuse("config.toml, [p2p]: persistent_peers", why)
	}
	for _, id := range strings.FieldsFunc(h.comet.P2P.UnconditionalPeerIDs, isSeparator) {
		_, why := p2p.NewNetAddressString(id + "@127.0.0.1:1")
		refuse("config.toml, [p2p]: unconditional_peer_ids", why)
	}
	listen("config.toml, [p2p]: laddr", h.comet.P2P.ListenAddress)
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
