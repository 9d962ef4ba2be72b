package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/x/changeover/ready"
)

func heartbeatsCommand() *cobra.Command {
	var where stockHome
	var signerAddress string
	cmd := &cobra.Command{
		Use:   "heartbeats --home DIR",
		Short: "Send a validator's heartbeats and its notice, from beside a node that does not",
		Long: `Sends the heartbeats of a validator whose daemon sends none, for as long as it runs. On SIGTERM it gives notice,
and exits once the chain can do without the validator. So stop it before the node, as deploy/heartbeats.service does.

With a key file, it reads that and the sign state, and changes neither.
With a remote signer, have the signer dial --signer-laddr in place of the node. This program passes everything on,
so the validator signs only while it runs.`,
		Example: `  changeover heartbeats --home ~/.larkspur
  changeover heartbeats --home ~/.larkspur --signer-laddr tcp://10.0.0.5:26658`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := where.open(cmd)
			if err != nil {
				return cmdline.BadInput(err)
			}
			switch own := node.Config.PrivValidatorListenAddr; {
			case own == "" && signerAddress != "":
				return cmdline.BadInput(errors.New("--signer-laddr: the node signs with its key file, since config.toml has no priv_validator_laddr"))
			case own != "" && (signerAddress == "" || signerAddress == own):
				return cmdline.BadInput(fmt.Errorf("the node has a remote signer: give --signer-laddr another address than %s, and have the signer dial that", own))
			case own != "":
				if node.Relay, err = ready.NewRelay(signerAddress, own, node.Log); err != nil {
					return cmdline.BadInput(fmt.Errorf("--signer-laddr: %w", err))
				}
				relaying, stop := context.WithCancel(context.WithoutCancel(cmd.Context())) // the validator signs on while it gives notice
				defer stop()
				go node.Relay.Run(relaying)
			}
			return node.Run(cmd.Context())
		},
	}
	where.addTo(cmd)
	cmd.Flags().StringVar(&signerAddress, "signer-laddr", "", "the `ADDRESS` that a remote signer dials, such as tcp://10.0.0.5:26658")
	return cmd
}

func leaveCommand() *cobra.Command {
	var where stockHome
	cmd := &cobra.Command{
		Use:   "leave --home DIR",
		Short: "Give a validator's notice, and wait until it may leave",
		Long: `Has whatever sends this home's heartbeats give notice, and waits until the chain can do without the validator. Then stop the node.
It goes on signing until you do. To take the notice back, interrupt this command, or later restart the sender.

Exit 0: the validator may leave.
Exit 1: it may not, or the node could not be asked.`,
		Example: "  changeover leave --home ~/.larkspur    # and then stop the node",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := where.open(cmd)
			if err != nil {
				return cmdline.BadInput(err)
			}
			why, err := ready.Leave(cmd.Context(), node.Config, node.Client, node.Log)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), "This validator may leave.", why)
			}
			return err
		},
	}
	where.addTo(cmd)
	return cmd
}

// stockHome is the flags that name a node on this machine.
type stockHome struct{ dir, rpc string }

func (h *stockHome) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&h.dir, "home", "", "the node's `DIR`")
	cmd.Flags().StringVar(&h.rpc, "node", "", "the `URL` of that node's RPC, if it is not the laddr in its config.toml")
	cmdline.Must(cmd.MarkFlagRequired("home"))
	cmdline.Must(cmd.MarkFlagDirname("home"))
}

func (h *stockHome) open(cmd *cobra.Command) (node ready.Stock, err error) {
	path, settings := filepath.Join(h.dir, "config", "config.toml"), viper.New()
	text, err := textfile.Read(path)
	if err != nil {
		return node, fmt.Errorf("--home: %w: name the folder that the node is given as its --home", err)
	}
	settings.SetConfigType("toml")
	config := cmtconfig.DefaultConfig()
	if err := errors.Join(settings.ReadConfig(bytes.NewReader(text)), settings.Unmarshal(config)); err != nil {
		return node, fmt.Errorf("%s: %w", path, err)
	}
	config.SetRoot(h.dir)
	node = ready.Stock{Config: config, Tolerance: settings.GetDuration(ready.ToleranceKey), Watch: &ready.Watch{}, Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
	if h.rpc != "" {
		node.Client, err = admit.Dial(h.rpc)
	} else {
		node.Client, err = ready.Dial(config)
	}
	return node, err
}
