package daemon

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"

	"example.org/changeover/internal/module/decided"
	"example.org/changeover/internal/module/family"
)

// applyDecided comes between the making of the application and that of CometBFT.
func applyDecided(app servertypes.Application, config *cmtconfig.Config, settings *viper.Viper) (err error) {
	if runsComet(settings) {
		_, err = decided.ApplyOnDisk(context.Background(), config, server.NewCometABCIWrapper(app))
	}
	return err
}

const applyHelp = `Applies the block at which an upgrade stopped this node, if start refuses it with "invalid block time". Run it with the new binary,
and then start the node. It changes nothing if there is no such block.

CometBFT 0.39 dates a block otherwise than 0.38.27 does, if the voting power splits evenly, as that of equal validators does.`

// applyCommand is for a start command that takes neither [StartCommand] nor [WithRoom].
func applyCommand(newApp servertypes.AppCreator, addFlags func(*cobra.Command)) *cobra.Command {
	return &cobra.Command{
		Use: "apply-upgrade-block", Short: "Apply the block at which an upgrade stopped this node", Long: applyHelp, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			node := server.GetServerContextFromCmd(cmd)
			// An application reads the defaults of start's flags among its options.
			node.Viper.Set(flags.FlagHome, node.Config.RootDir)
			if err := node.Viper.BindPFlags(server.StartCmdWithOptions(newApp, "", server.StartCmdOptions{AddFlags: addFlags}).Flags()); err != nil {
				return err
			}
			db, err := dbm.NewDB("application", server.GetAppDBBackend(node.Viper), filepath.Join(node.Config.RootDir, "data"))
			if err != nil {
				return fmt.Errorf("%w: stop the node first", err)
			}
			app := family.Create(newApp, node.Logger, db, node.Viper)
			applied, err := decided.ApplyOnDisk(cmd.Context(), node.Config, server.NewCometABCIWrapper(app))
			if err := errors.Join(err, app.Close()); err != nil {
				return err
			}
			said := "This node has no block that CometBFT would refuse. If it lacks the upgrade's block, run the earlier binary until that stops for the upgrade."
			if applied {
				said = "The block is applied. Start the node."
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), said)
			return err
		},
	}
}
