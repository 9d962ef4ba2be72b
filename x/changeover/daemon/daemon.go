// Package daemon lets a chain change hands on the SDK's own start command. It adds the sender of heartbeats and notices
// to that, and the commands listing, rotation, edit-validator, resign, leave and rehearsal. See docs/guides/stock-nodes.md.
package daemon

import (
	"log/slog"
	"reflect"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"

	"example.org/changeover/internal/module/commands"
	"example.org/changeover/internal/module/decided"
	"example.org/changeover/x/changeover/ready"
)

// AddCommands takes the place of [server.AddCommandsWithStartCmdOptions].
func AddCommands(root *cobra.Command, defaultHome string, newApp servertypes.AppCreator, export servertypes.AppExporter, options server.StartCmdOptions) {
	added := &cobra.Command{}
	server.AddCommandsWithStartCmdOptions(added, defaultHome, newApp, export, options)
	for _, command := range added.Commands() {
		if command.Name() == "start" {
			command = StartCommand(newApp, defaultHome, options)
		}
		root.AddCommand(command)
	}
	root.AddCommand(Commands(newApp, options.AddFlags)...)
}

// WithRoom is for the creator that a daemon gives to a start command of its own. Heartbeats then get through a full mempool, and into the next proposal.
// What it makes is only a [servertypes.Application], so that command cannot take it for the application's own type.
func WithRoom(newApp servertypes.AppCreator) servertypes.AppCreator {
	return around(newApp, func(app servertypes.Application, options servertypes.AppOptions) servertypes.Application {
		config := cmtconfig.DefaultConfig()
		settings, isViper := options.(*viper.Viper)
		if !isViper || settings.Unmarshal(config) != nil {
			panic("daemon.WithRoom cannot read config.toml from the application's options: give the creator the server context's Viper")
		}
		if config.RootDir != "" {
			if err := applyDecided(app, config, settings); err != nil {
				panic(err)
			}
			if err := indexMissed(config, settings); err != nil {
				slog.Error(unindexed, "err", err)
			}
		}
		return newApplication(app, config, &ready.Watch{}, false)
	})
}

// around works for every release of the SDK, whose creators differ in all but their last argument.
func around(newApp servertypes.AppCreator, wrap func(servertypes.Application, servertypes.AppOptions) servertypes.Application) servertypes.AppCreator {
	create := reflect.ValueOf(newApp)
	return reflect.MakeFunc(create.Type(), func(args []reflect.Value) []reflect.Value {
		app, options := create.Call(args)[0].Interface().(servertypes.Application), args[len(args)-1].Interface().(servertypes.AppOptions)
		return []reflect.Value{reflect.ValueOf(wrap(app, options))}
	}).Interface().(servertypes.AppCreator)
}

// Commands are those besides start, for a daemon that has a start command of its own. Its validators run `changeover heartbeats` beside it.
// addFlags, which may be nil, adds the flags of start that the application reads.
func Commands(newApp servertypes.AppCreator, addFlags func(*cobra.Command)) []*cobra.Command {
	all := append(commands.Consents(nil), commands.Listing(nil), commands.Leave(), commands.Rehearsal(newApp, addFlags, nil))
	if decided.MayBeRefused {
		all = append(all, applyCommand(newApp, addFlags))
	}
	return all
}
