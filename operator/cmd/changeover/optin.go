package main

import (
	"errors"
	"fmt"

	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/propose"
)

func optInCommand() *cobra.Command {
	var nodes, providerRPC admit.Addresses
	var payer string
	cmd := &cobra.Command{
		Use:   "opt-in LISTING --node RPC --provider-rpc RPC --payer ADDRESS",
		Short: "Draft the proof that a validator of a followed chain has opted in",
		Long: `Print the messages that prove an opt-in, for a daemon that has no opt-in command of its own. The listing's tag must be
in the validator's details on the followed chain. Send them at once, with the daemon's "tx changeover enact".

Exit 0: the messages were printed.
Exit 1: the chain has this opt-in already, or cannot take it.`,
		Example: `  changeover opt-in alder.json --node https://rpc.larkspur.example --provider-rpc https://rpc.meridian.example --payer $PAYEE > opt-in.json
  larkspurd tx changeover enact opt-in.json --from $PAYEE`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, _, err := bech32.DecodeAndConvert(payer); err != nil {
				return cmdline.BadInput(fmt.Errorf("--payer: %q is not an address: name the account that will send the messages", payer))
			}
			chain, err := gather.Dial(cmd.Context(), nodes...)
			if err != nil {
				return cmdline.BadInput(fmt.Errorf("--node: %w", err))
			}
			msgs, err := followed.OptIn(cmd.Context(), args[0], chain, providerRPC, payer)
			if err != nil {
				return err
			}
			if len(msgs) == 0 {
				return errors.New("the chain has this opt-in already, so there is nothing to send")
			}
			text, err := propose.Draft(msgs...)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
			}
			return err
		},
	}
	cmd.Flags().Var(&nodes, "node", "the `RPC` address of a node of the chain that follows")
	cmd.Flags().Var(&providerRPC, "provider-rpc", "`RPC` addresses of the chain that is followed; none is trusted")
	cmd.Flags().StringVar(&payer, "payer", "", "the `ADDRESS` of the account that will send the messages")
	for _, name := range []string{"node", "provider-rpc", "payer"} {
		cmdline.Must(cmd.MarkFlagRequired(name))
	}
	return cmd
}
