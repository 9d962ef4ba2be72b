package daemon

import (
	"context"

	"github.com/cometbft/cometbft/rpc/client/local"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/module/listening"
	"example.org/changeover/x/changeover/ready"
)

// heartbeatsFlag is on by default, or the chain would never count the validator as ready.
const heartbeatsFlag = "heartbeats"

// StartCommand is [server.StartCmdWithOptions], with the sender of heartbeats, and room for them in the mempool and in proposals.
func StartCommand(newApp servertypes.AppCreator, defaultHome string, options server.StartCmdOptions) *cobra.Command {
	s := &start{withdraw: func() {}}
	own := options.PostSetup
	options.PostSetup = func(serverCtx *server.Context, clientCtx client.Context, ctx context.Context, tasks *errgroup.Group) error {
		if withdraw, err := listening.Announce(s.Config.RootDir, s.Config.RPC); err == nil { // otherwise tools go by config.toml
			s.withdraw = withdraw
		}
		if s.sends {
			tasks.Go(func() error { s.send(ctx, clientCtx); return nil }) // the SDK stops CometBFT only after its tasks
		}
		tasks.Go(func() error { s.reportDoubleVotes(ctx, clientCtx); return nil })
		if own == nil {
			return nil
		}
		return own(serverCtx, clientCtx, ctx, tasks)
	}
	cmd := server.StartCmdWithOptions(around(newApp, s.wrap), defaultHome, options)
	cmd.Flags().Bool(heartbeatsFlag, true, "send heartbeats and the notice of leaving; turn it off if `changeover heartbeats` does")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.Context = server.GetServerContextFromCmd(cmd)
		s.Logger = s.doubleVotes.overhear(s.Logger)
		s.sends, _ = cmd.Flags().GetBool(heartbeatsFlag)
		s.sends = s.sends && runsComet(s.Viper)
		stopRelay, err := s.startRelay()
		if err != nil {
			return err
		}
		defer func() { s.withdraw(); stopRelay() }()
		doneWithKey, err := s.readKeyFiles()
		if err != nil {
			return err
		}
		defer doneWithKey()
		return run(cmd, args)
	}
	return cmd
}

func runsComet(settings *viper.Viper) bool {
	return (!settings.IsSet("with-comet") || settings.GetBool("with-comet")) && !settings.GetBool("grpc-only")
}

// start is one run of that command.
type start struct {
	*server.Context
	sends       bool
	relay       *ready.Relay
	socketDir   string // the relay's
	keys        *ready.KeyFiles
	watch       ready.Watch
	doubleVotes doubleVotes
	// withdraw takes back the announcement of where the RPC listens.
	withdraw func()
}

func (s *start) log() ready.Logger { return s.Logger.With("module", "changeover") }

func (s *start) wrap(app servertypes.Application, _ servertypes.AppOptions) servertypes.Application {
	s.removeOldSockets()
	if err := applyDecided(app, s.Config, s.Viper); err != nil {
		s.log().Error("CometBFT may refuse the block at which the node stopped", "err", err)
	}
	if err := indexMissed(s.Config, s.Viper); err != nil {
		s.log().Error(unindexed, "err", err)
	}
	return newApplication(app, s.Config, &s.watch, s.sends)
}

// send never stops the node: a validator that cannot send heartbeats can still sign.
func (s *start) send(stop context.Context, clientCtx client.Context) {
	node := ready.Stock{Config: s.Config, Tolerance: s.Viper.GetDuration(ready.ToleranceKey), Relay: s.relay, Keys: s.keys, Watch: &s.watch, Log: s.log()}
	var err error
	if node.Client, err = s.ownNode(clientCtx); err == nil {
		err = node.Run(stop)
	}
	if err != nil {
		s.watch.Fail(err)
		s.log().Error("This validator can send no heartbeats or notice", "err", err)
	}
}

// ownNode is the SDK's client only if gRPC or REST is on. Otherwise that is the node in client.toml, which may be anyone's.
func (s *start) ownNode(clientCtx client.Context) (ready.Client, error) {
	if own, isOwn := clientCtx.Client.(*local.Local); isOwn {
		return own, nil
	}
	return ready.Dial(s.Config)
}
