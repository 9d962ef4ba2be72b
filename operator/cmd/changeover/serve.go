package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/dashboard/web"
)

func serveCommand() *cobra.Command {
	var (
		where   networkFlags
		address string
	)
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Serve a live page of a changeover, and its metrics",
		Long: `Serve a live page: both sets by power, the gate, nodes' progress, blocks and waits across the handoff,
and every link. /metrics has the same for Prometheus. It only reads, and keeps nothing on disk.

` + networkHelp,
		Example: `  changeover serve --config courier.toml
  changeover serve --node https://rpc.larkspur.example --follow http://10.0.0.7:26657 --listen :8080`,
		Args: cobra.NoArgs,
	}
	where.addTo(cmd)
	followed := addFollowFlag(cmd)
	cmd.Flags().StringVar(&address, "listen", "localhost:3003", "the `HOST:PORT` to serve on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		nodes, err := followed()
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return cmdline.BadInput(fmt.Errorf("--listen: %w: give a host:port that is free", err))
		}
		defer listener.Close()
		network, err := where.dial(cmd.Context())
		if err != nil {
			return err
		}
		if _, err := gather.New(network).Glance(cmd.Context()); err != nil {
			return cmdline.BadInput(err)
		}
		network.Nodes = nodes
		fmt.Fprintf(cmd.OutOrStdout(), "Watch %s at http://%s\n", network.Chain.ID(), listener.Addr())
		return (&web.Live{Network: network}).Serve(cmd.Context(), listener)
	}
	return cmd
}
