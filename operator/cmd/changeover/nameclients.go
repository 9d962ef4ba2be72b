package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/courier"
)

func nameClientsCommand() *cobra.Command {
	var (
		path string
		keep []string
	)
	cmd := &cobra.Command{
		Use:   "name-clients --config FILE",
		Short: "Write the light clients that a courier is to keep into its configuration",
		Long: `Ask every endpoint of each link's two chains which light clients are in use, show them, and add them to the file.
Anyone can create a client, so this chooses only a pair that is the only one in use, and on which all endpoints agree.
Otherwise it writes nothing, and you choose with --keep. It also writes each chain's address prefix, and a recent block to trust.
It keeps the file's comments and the clients that are named already. Run it again when you add a link.

Exit 0: the file was written.
Exit 1: it was not.
Exit 2: bad input.`,
		Example: `  changeover courier name-clients --config courier.toml
  changeover courier name-clients --config courier.toml --keep sorrel-1=07-tendermint-12,07-tendermint-3`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := loadCourier(path); err != nil {
				return cmdline.BadInput(err)
			}
			var pairs []courier.Pair
			for _, text := range keep {
				pair, err := courier.ParsePair(text)
				if err != nil {
					return cmdline.BadInput(fmt.Errorf("--keep: %w", err))
				}
				pairs = append(pairs, pair)
			}
			return courier.NameClients(cmd.Context(), path, pairs, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the courier's TOML `FILE`")
	cmd.Flags().StringArrayVar(&keep, "keep", nil, "a linked chain's id, its client, and your chain's client of it, as `LINK=THEIRS,OURS`; repeat it for each pair")
	cmdline.Must(cmd.MarkFlagRequired("config"))
	cmdline.Must(cmd.MarkFlagFilename("config", "toml"))
	return cmd
}
