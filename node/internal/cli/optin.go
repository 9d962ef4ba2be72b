package cli

import (
	"errors"
	"fmt"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/tx"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
)

const optInHelp = `Proves to this chain that a validator of the chain that it follows has opted in, with a listing that the listing command
printed. The listing's tag must be in the validator's details there. Any account may pay for this.

It is needed once for a listing, and not at all if a courier reads the listing from where it is published.
To opt out, take the tag out of the details, and couriers will prove that.`

// OptIn returns the command by which a validator brings its own opt-in to the chain.
func OptIn() *cobra.Command {
	var providerRPC admit.Addresses
	cmd := &cobra.Command{
		Use: "opt-in LISTING", Short: "Prove that a validator of the followed chain has opted in", Long: optInHelp, Args: cobra.ExactArgs(1),
		Example: "opt-in alder.json --provider-rpc https://rpc.meridian.example --node https://rpc.larkspur.example --chain-id larkspur-1 --from alder --gas-prices 0.01ulark",
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SilenceUsage = true
			// A header of a large set takes several times the default gas.
			for name, value := range map[string]string{flags.FlagGas: flags.GasFlagAuto, flags.FlagGasAdjustment: "1.5"} {
				if !cmd.Flags().Changed(name) {
					_ = cmd.Flags().Set(name, value) // both flags exist
				}
			}
			clientCtx, err := client.GetClientTxContext(cmd)
			if err != nil {
				return err
			}
			if clientCtx.ChainID == "" {
				return errors.New("name the chain with --chain-id")
			}
			chain, err := ibcclient.Dial(clientCtx.ChainID, clientCtx.NodeURI)
			if err != nil {
				return fmt.Errorf("--node: %w", err)
			}
			msgs, err := followed.OptIn(cmd.Context(), args[0], chain, providerRPC, clientCtx.GetFromAddress().String())
			if err != nil {
				return err
			}
			if len(msgs) == 0 {
				_, err := fmt.Fprintln(cmd.ErrOrStderr(), "The chain has this opt-in already.")
				return err
			}
			node, err := admit.Dial(clientCtx.NodeURI) // the SDK's client drops a key in the query, and prints one in the path
			if err != nil {
				return err
			}
			return tx.GenerateOrBroadcastTxCLI(clientCtx.WithClient(node), cmd.Flags(), msgs...)
		},
	}
	flags.AddTxFlagsToCmd(cmd)
	cmd.Flags().Var(&providerRPC, "provider-rpc", "RPC addresses of the chain that is followed; none is trusted")
	_, _ = cmd.MarkFlagRequired("provider-rpc"), cmd.MarkFlagRequired(flags.FlagFrom) // both flags exist
	return cmd
}
