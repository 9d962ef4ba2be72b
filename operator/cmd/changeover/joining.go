package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/cmdline"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/roster"
)

func trustCommand() *cobra.Command {
	var where networkFlags
	cmd := &cobra.Command{
		Use:   "trust",
		Short: "Print a recent block on which the chain's servers agree, as flags for join",
		Long: `Print the height and hash of a recent block, as the flags that a daemon's join command takes. A new node
believes all that follows from that block. So name servers that different people run: it is printed only if
every one of them has it.`,
		Example: `  changeover trust --node https://rpc.larkspur.example --node https://rpc.alder.example`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := where.dial(cmd.Context())
			if err != nil {
				return err
			}
			anchor, err := network.Anchor(cmd.Context())
			if err != nil {
				return fmt.Errorf("%w: find out why, and name only servers that you have reason to trust", err)
			}
			if anchor.Witnesses < 2 {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning: this is one node's word. Unless that node is yours, add a --node that somebody else runs.")
			}
			if age := time.Since(anchor.Time); age > gather.Recent {
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: this block is %s old. Either the chain is making no blocks, or every --node is behind.\n", overview.Span(age))
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "--trust-height %d --trust-hash %X\n", anchor.Height, anchor.Hash)
			return err
		},
	}
	where.addTo(cmd)
	return cmd
}

func peersCommand() *cobra.Command {
	var where networkFlags
	cmd := &cobra.Command{
		Use:     "peers ROSTER",
		Short:   "Print the peer addresses that a list's validators have published",
		Long:    "Print the peer addresses in a roster's listings, as join's --peers and persistent_peers take them.\n\n" + rosterHelp,
		Example: `  changeover peers https://larkspur.example/roster.txt --node https://rpc.larkspur.example`,
		Args:    cmdline.Exactly("the ROSTER"),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := where.dial(cmd.Context())
			if err != nil {
				return err
			}
			published, err := readRoster(cmd.Context(), network, args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(published.Peers(), ","))
			return err
		},
	}
	where.addTo(cmd)
	return cmd
}

const rosterHelp = `Each validator publishes a listing, which the chain's daemon prints with its listing command. A roster is a
file or https URL with a line for each: its voting power, and then its listing's file or URL. A folder of
listings will also do, and gives them equal power.`

// readRoster returns nothing if none is named.
func readRoster(ctx context.Context, network gather.Network, location string) (roster.Roster, error) {
	if location == "" {
		return nil, nil
	}
	published, err := roster.Read(ctx, location, network.Chain.ID())
	if err != nil {
		return nil, cmdline.BadInput(fmt.Errorf("the roster cannot be used:\n%w\nmend the roster, or have the validator publish its listing again", err))
	}
	return published, nil
}
