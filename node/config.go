package node

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/spf13/cobra"

	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

// ConfigTemplate is the node's section of app.toml, to follow the SDK's template.
const ConfigTemplate = home.ConfigTemplate

// SyncConfig makes a home's settings and keys outlive a loss of power. Call it after init.
func SyncConfig(home string) { datadir.SyncConfig(home) }

var settingsFiles = []string{"app.toml", "client.toml", cmtconfig.DefaultConfigFileName}

// DropEmptyConfig removes the files that a loss of power has left empty before they were synced, so that
// they are made again. A consensus key is never made again unasked. Call it before the settings are read.
func DropEmptyConfig(home string) {
	for _, name := range append([]string{cmtconfig.DefaultNodeKeyName}, settingsFiles...) {
		path := filepath.Join(home, cmtconfig.DefaultConfigDir, name)
		if file, err := os.Lstat(path); err == nil && file.Mode().IsRegular() && file.Size() == 0 {
			_ = os.Remove(path) // if it stays, reading it will say what is wrong
		}
	}
}

// takeSettingsHoweverSaved comes before the SDK, which reads the settings itself, and fails at a byte-order mark.
// The SDK puts that ahead of any hook of the root's, so only the check of a command's arguments is early enough.
func takeSettingsHoweverSaved(command *cobra.Command, defaultHome string) {
	checkArgs := command.Args
	command.Args = func(cmd *cobra.Command, args []string) (err error) {
		if checkArgs != nil {
			if err := checkArgs(cmd, args); err != nil {
				return err
			}
		}
		home, _ := cmd.Flags().GetString(flags.FlagHome)
		for _, name := range settingsFiles {
			err = errors.Join(err, configfile.SaveAsUTF8(filepath.Join(cmp.Or(home, defaultHome), cmtconfig.DefaultConfigDir, name)))
		}
		return err
	}
}
