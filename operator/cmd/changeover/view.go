package main

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/view"
)

func viewCommand() *cobra.Command {
	var (
		cfg     view.Config
		address string
	)
	cmd := &cobra.Command{
		Use:   "view",
		Short: "Show unmodified explorers and monitors who signs",
		Long: `Stands in front of a node of any kind. x/staking's, x/slashing's and x/distribution's queries then describe
those who sign: names, keys, voting power, uptime, jailing and pay. All else is passed to the node.

REST, gRPC and CometBFT's RPC share the one address, and /view/metrics?validator=ADDRESS is for Prometheus.
Keep wallets and relayers at the node's own addresses. See docs/guides/explorers.md.`,
		Example: `  changeover view --node localhost:26657 --rest localhost:1317 --grpc localhost:9090
  changeover view --node localhost:26657 --provider https://rpc.meridian.example    # enough for a monitor`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.RPC, "node", "localhost:26657", "the `RPC` address of the node")
	flags.StringVar(&cfg.REST, "rest", "", "the `ADDRESS` of its REST server, which explorers need")
	flags.StringVar(&cfg.GRPC, "grpc", "", "the `ADDRESS` of its gRPC server, which indexers need")
	flags.StringVar(&cfg.Provider, "provider", "", "the `RPC` address of a node of the Interchain Security provider, for its validators' names")
	flags.StringVar(&address, "listen", "localhost:3004", "the `HOST:PORT` to serve on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return cmdline.BadInput(fmt.Errorf("--listen: %w: give a host:port that is free", err))
		}
		defer listener.Close()
		cfg.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		v, err := view.Open(cmd.Context(), cfg)
		if err != nil {
			return cmdline.BadInput(err)
		}
		defer v.Close()
		fmt.Fprintf(cmd.OutOrStdout(), "Point explorers and monitors of %s at http://%s\n", v.ChainID(), listener.Addr())
		return v.Serve(cmd.Context(), listener)
	}
	return cmd
}
