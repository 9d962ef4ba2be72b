package node

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/module/commands"
	"example.org/changeover/internal/version"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/cli"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/offline"
	"example.org/changeover/node/internal/recovery"
	"example.org/changeover/node/internal/signer"
	"example.org/changeover/node/internal/storeseam"
	"example.org/changeover/node/internal/subprocess"
)

// AddCommands adds the SDK's server commands to root, with a start that runs our node. It panics if options ask for a store that the daemon does not link.
func AddCommands(root *cobra.Command, defaultHome string, newApp servertypes.AppCreator, export servertypes.AppExporter, options Options) {
	startNode := func(serverCtx *server.Context, clientCtx client.Context) error {
		return exitIfKeyIsInUse(start(serverCtx, clientCtx, newApp, options))
	}
	root.AddCommand(cli.Join(defaultHome, options.built(), newApp, options.AddFlags, startNode), commands.Listing(admit.Dial), commands.Leave(), cli.OptIn(), signer.OverrideCommand(), signer.TakeKeyCommand())
	root.AddCommand(commands.Consents(signer.AttestByWarrant)...)
	newAppOffline := newApp // the node opens its own store, to hear of damage
	if options.ChunkedStore {
		if storeseam.Linked == nil {
			panic(storeseam.ErrNotLinked) // so that it shows at the program's first run, whatever the command, and before any home is opened
		}
		root.AddCommand(storeseam.Linked.ConvertCommand())
		newAppOffline, export = WithStore(newApp), appstore.ExportWithStore(export)
	}
	newAppOffline, export = offline.App(newAppOffline), offline.Export(export)
	root.AddCommand(commands.Rehearsal(newAppOffline, options.AddFlags, cli.Rehearsed{ChunkedStore: options.ChunkedStore, Fast: options.Replace != nil}))
	server.AddCommandsWithStartCmdOptions(root, defaultHome, newAppOffline, export, server.StartCmdOptions{
		AddFlags: func(start *cobra.Command) {
			start.SilenceUsage = true // it would bury the reason why a node has stopped
			start.Flags().Bool(checkFlag, false, "only check that the node would start with these settings; safe while another is running in the home")
			if options.AddFlags != nil {
				options.AddFlags(start)
			}
		},
		StartCommandHandler: func(serverCtx *server.Context, clientCtx client.Context, _ servertypes.AppCreator, withComet bool, _ server.StartCmdOptions) error {
			if !withComet || serverCtx.Viper.GetBool("grpc-only") {
				return errors.New("this node always runs CometBFT: --with-comet=false and --grpc-only are not supported")
			}
			if err := cli.TakeJoinsVariables(serverCtx.Config); err != nil {
				return err
			}
			return startNode(serverCtx, clientCtx)
		},
	})
	for _, command := range root.Commands() {
		switch command.Name() {
		case "init":
			takeSettingsHoweverSaved(command, defaultHome)
			syncAfterInit(command, defaultHome)
		case "comet":
			cli.NoteResets(command)
		case "rollback":
			cli.GuardRollback(command, newAppOffline)
		case "start", "join", "listing", "opt-in", "rotation", "edit-validator", "resign", "leave", "take-key", "convert-store":
			takeSettingsHoweverSaved(command, defaultHome)
		}
	}
	inventNoSettings(root, defaultHome)
	offline.Guard(root, options.ChunkedStore)
}

func (o Options) built() home.Built {
	return home.Built{ChunkedStore: o.ChunkedStore, Fast: o.Replace != nil}
}

// start runs a node until it is told to stop, fails, or asks for a restart.
func start(serverCtx *server.Context, clientCtx client.Context, newApp servertypes.AppCreator, options Options) error {
	signalled, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer release()
	ctx, cancel := context.WithCancel(signalled)
	defer cancel()

	h, err := home.Read(serverCtx, clientCtx, options.built())
	if err != nil {
		return err
	}
	if err := signer.CheckKeyIsFree(h.Comet); err != nil {
		return err
	}
	if serverCtx.Viper.GetBool(checkFlag) {
		return check(h, newApp, options, os.Stdout)
	}
	if subprocess.Asked() {
		return appstore.RunSubprocess(h, newApp)
	}
	if err := h.CheckBeforeJoining(); err != nil {
		return err
	}
	n := newNode(h, newApp, options)
	SyncConfig(h.Comet.RootDir)
	n.Log.Info("Starting", "changeover_version", version.Number)
	ended := make(chan error, 1)
	go func() { ended <- n.run(ctx) }()

	select {
	case err := <-ended:
		if signalled.Err() == nil {
			return err
		}
	case err := <-n.Recovery.Quits():
		return err
	case <-signalled.Done():
		return n.awaitStop(ended)
	case reason := <-n.Recovery.Restarts():
		n.Log.Info("Restarting", "reason", reason)
		n.saveMempool()
		signal.Reset(os.Interrupt, syscall.SIGTERM) // the next program would not learn of one that this had caught
		if signalled.Err() == nil {
			return recovery.ReplaceProcess()
		}
	}
	return nil
}
