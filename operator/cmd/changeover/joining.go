package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/roster"
	followtypes "example.org/changeover/x/changeover/follow/types"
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
	var optedIn bool
	var validator string
	cmd := &cobra.Command{
		Use:   "peers (ROSTER | --opted-in)",
		Short: "Print the peer addresses that validators have given in their listings",
		Long: `Print the peer addresses in a roster's listings, as join's --peers and persistent_peers take them.

With --for, print only those that one validator should list: up to nine validators all list each other, and in a
larger set most list about six and the nine largest up to 19,
so that those are one hop apart. Votes are relayed fastest between nodes that list each other, so
run it again if the roster changes.

` + rosterHelp,
		Example: `  changeover peers https://larkspur.example/roster.txt --for alder --node https://rpc.larkspur.example`,
		Args: func(cmd *cobra.Command, args []string) error {
			if optedIn {
				return cobra.NoArgs(cmd, args)
			}
			return cmdline.Exactly("the ROSTER")(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := where.dial(cmd.Context())
			if err != nil {
				return err
			}
			var published roster.Roster
			if optedIn {
				published, err = readOptIns(cmd.Context(), network)
			} else {
				published, err = readRoster(cmd.Context(), network, args[0])
			}
			if err != nil {
				return err
			}
			peers := published.Peers()
			if cmd.Flags().Changed("for") {
				if peers, err = published.PeersFor(validator); err != nil {
					return cmdline.BadInput(fmt.Errorf("--for: %w: give the name in your own listing, or leave the flag out", err))
				}
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(peers, ","))
			return err
		},
	}
	where.addTo(cmd)
	cmd.Flags().StringVar(&validator, "for", "", "print only the peers of the validator whose listing has this `NAME`")
	cmd.Flags().BoolVar(&optedIn, "opted-in", false, "take the listings with which a followed chain's validators have opted in")
	return cmd
}

// readOptIns takes only listings that their keys have signed, since a peer's address goes onto a command line.
func readOptIns(ctx context.Context, network gather.Network) (published roster.Roster, _ error) {
	answer, err := followtypes.NewQueryClient(network.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return nil, err
	}
	plans := answer.GetFollowing()
	if len(plans) == 0 {
		return nil, fmt.Errorf("%s has no plan to follow another chain: wait for one, or name a ROSTER", network.Chain.ID())
	}
	for _, optIn := range plans[len(plans)-1].OptIns {
		if optIn.Listing.Validate() == nil && optIn.Listing.Verify() == nil {
			published = append(published, roster.Member{
				Power: optIn.ProviderPower, Listing: &listing.Listing{Name: optIn.Listing.Name, Key: optIn.Listing.PubKey, Peer: optIn.Listing.Peer},
			})
		}
	}
	return published, nil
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
