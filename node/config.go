package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/subprocess"
)

// ConfigTemplate is the node's section of app.toml, to follow the SDK's template.
const ConfigTemplate = home.ConfigTemplate

// SyncConfig makes a home's settings and keys outlive a loss of power. [AddCommands] sees to that after init.
func SyncConfig(home string) { datadir.SyncConfig(home) }

const clientSettings = "client.toml"

var nodeSettings = []string{"app.toml", cmtconfig.DefaultConfigFileName}

func configPath(home, name string) string {
	return filepath.Join(home, cmtconfig.DefaultConfigDir, name)
}

// homeOf finds the home as the SDK will.
func homeOf(cmd *cobra.Command, defaultHome string) string {
	given := subprocess.Variables()
	_ = given.BindPFlags(cmd.Flags()) // it fails only for a nil flag
	return cmp.Or(given.GetString(flags.FlagHome), defaultHome)
}

// inventNoSettings comes before the root's hook, in which every command has the SDK write defaults in the place of missing settings.
func inventNoSettings(root *cobra.Command, defaultHome string) {
	readSettings := root.PersistentPreRunE
	if readSettings == nil {
		return
	}
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := checkHome(cmd, homeOf(cmd, defaultHome)); err != nil {
			cmd.SilenceUsage = true
			return err
		}
		syncAfterInit(cmd, defaultHome) // in case it was added after AddCommands
		return readSettings(cmd, args)
	}
}

// checkHome also keeps init from a home that has data. It would make any missing key, and reset the sign state, even as it fails.
func checkHome(cmd *cobra.Command, home string) error {
	if cmd.Name() == "init" && cmd.Parent() == cmd.Root() && datadir.HomeHasData(home) {
		return fmt.Errorf("%s has a node's data, so init has changed nothing: give it another --home, or first remove that data", home)
	}
	return checkSettingsFiles(home)
}

// syncAfterInit makes the settings and keys that init writes outlive a loss of power.
func syncAfterInit(command *cobra.Command, defaultHome string) {
	if run := command.RunE; command.Name() == "init" && run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			defer SyncConfig(homeOf(cmd, defaultHome))
			return run(cmd, args)
		}
	}
}

// checkSettingsFiles refuses a home that has data, and has lost its settings. In one with no data, or a rehearsal's copy, it removes
// the files that a loss of power has left empty before they were synced, so that they are made again. A consensus key is never made again unasked.
func checkSettingsFiles(home string) (err error) {
	replaceable, needed := []string{clientSettings}, nodeSettings
	if _, notACopy := os.Stat(filepath.Join(home, rehearsable.ScratchFile)); notACopy == nil || !datadir.HomeHasData(home) {
		replaceable, needed = append([]string{clientSettings, cmtconfig.DefaultNodeKeyName}, nodeSettings...), nil
	}
	for _, name := range replaceable {
		if file, err := os.Lstat(configPath(home, name)); err == nil && isEmpty(file) {
			_ = os.Remove(configPath(home, name)) // if it stays, reading it will say what is wrong
		}
	}
	for _, name := range needed {
		if file, why := os.Stat(configPath(home, name)); errors.Is(why, fs.ErrNotExist) || why == nil && isEmpty(file) {
			err = errors.Join(err, fmt.Errorf("%s is missing or empty, and default settings could delete this home's data: "+
				"put the file back, or copy one from a home that init has made", configPath(home, name)))
		}
	}
	return err
}

func isEmpty(file fs.FileInfo) bool { return file.Mode().IsRegular() && file.Size() == 0 }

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
		home := homeOf(cmd, defaultHome)
		for _, name := range append([]string{clientSettings}, nodeSettings...) {
			err = errors.Join(err, configfile.SaveAsUTF8(configPath(home, name)))
		}
		return errors.Join(err, checkHome(cmd, home)) // in case the root's hook was set after AddCommands
	}
}
