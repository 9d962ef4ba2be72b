package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"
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

// check refuses whatever a start would, in the home's settings or in the application. Before an upgrade the home
// belongs to the earlier binary, so the application is built with no state, in a scratch folder that shares only the settings.
func (h *home) check(newApp servertypes.AppCreator, out io.Writer) error {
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
