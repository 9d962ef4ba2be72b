package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/courier"
)

func courierCommand() *cobra.Command {
	var (
		path   string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "courier --config FILE",
		Short: "Keep a chain's links, and its provider, connected through a changeover",
		Long: `Keeps the named light clients able to skip to the tip, and carries the provider's proofs,
handshake, updates and evidence. Within a daily budget, it also carries the packets that relayers
leave waiting. A courier needs funds but no trust, and any number may run.
docs/reference/courier.toml is a commented configuration.`,
		Example: `  changeover courier name-clients --config courier.toml
  changeover doctor --config courier.toml    # can it reach, and pay on, every chain?
  changeover courier --config courier.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := loadCourier(path)
			if err != nil {
				return cmdline.BadInput(err)
			}
			var handler slog.Handler = slog.NewTextHandler(cmd.ErrOrStderr(), nil)
			if asJSON {
				handler = slog.NewJSONHandler(cmd.ErrOrStderr(), nil)
			}
			c, err := courier.New(cfg, courier.Options{Log: slog.New(handler)})
			if errors.Is(err, courier.ErrUnnamed) {
				err = fmt.Errorf("%w: run `changeover courier name-clients --config %s`", err, path)
			}
			if err != nil {
				return cmdline.BadInput(err)
			}
			c.Run(cmd.Context())
			return nil
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the TOML `FILE` that names the chains")
	cmd.Flags().BoolVar(&asJSON, "json", false, "log in JSON")
	cmdline.Must(cmd.MarkFlagRequired("config"))
	cmdline.Must(cmd.MarkFlagFilename("config", "toml"))
	cmd.AddCommand(nameClientsCommand())
	return cmd
}

func loadCourier(path string) (courier.Config, error) {
	config, err := courier.LoadConfig(path)
	if err != nil {
		err = fmt.Errorf("--config: %w: write the file as docs/reference/courier.toml shows", err)
	}
	return config, err
}
