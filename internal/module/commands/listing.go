package commands

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/listing"
)

const listingHelp = `Prints this validator's listing: its consensus key, name, payee and peer address, signed by that key for
one chain. It holds no secret. Publish it at an address that people know to be yours, and a chain's team
can put you on a list of validators.

If the chain follows one that you validate, give --provider-chain-id and --operator too. Run this in a new home, with a
new key: your consensus key on that chain signs nothing. It then says what to do next.

With a key file it needs no network, and the node may be running. With a remote signer (priv_validator_laddr)
the node must be stopped, since the signer connects to this command in its place.`

// optInSteps takes the provider, the tag and this program's name.
const optInSteps = `To opt in:
  1. On %s, add this listing's tag to your validator's details. The flag replaces them, so keep what they say now:
       tx staking edit-validator --details "WHAT THEY SAY NOW %s" --from OPERATOR
  2. Publish the listing where the chain's couriers read them, or prove it yourself, if the daemon has this command:
       %[3]s opt-in LISTING --provider-rpc URL --node URL --from KEY
  3. Start this node, with %[3]s join if it has that command. It gets a seat only while it runs.
`

// Listing returns the command by which a validator offers its key for a list.
func Listing(dial Dialer) *cobra.Command {
	var entry listing.Listing
	trusted := trustedNode{dial: dial}
	cmd := &cobra.Command{
		Use: "listing", Short: "Print this validator's signed entry for a list, or for opting in", Long: listingHelp, Args: cobra.NoArgs,
		Example: "listing --chain-id larkspur-1 --name Alder --payee cosmos1... --peer alder.example.org:26656 > alder.json",
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			config := server.GetServerContextFromCmd(cmd).Config
			var err error
			if entry.Chain, err = chainOf(cmd, entry.Chain); err != nil {
				return err
			}
			if err := complete(&entry, config); err != nil {
				return err
			}
			if err := sign(cmd.Context(), &entry, config, trusted); err != nil {
				return err
			}
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			encoder.SetEscapeHTML(false)
			if entry.Operator != "" {
				defer fmt.Fprintf(cmd.ErrOrStderr(), optInSteps, entry.Provider, entry.Message().Tag(), cmd.Root().Name())
			}
			return encoder.Encode(entry)
		},
	}
	set := cmd.Flags()
	set.StringVar(&entry.Chain, "chain-id", "", "the chain whose list it is for; "+chainIDDefault)
	set.StringVar(&entry.Name, "name", "", "the validator's name; by default, the moniker")
	set.StringVar(&entry.Payee, "payee", "", "the account that is paid for its work; with none, it goes unpaid")
	set.StringVar(&entry.Peer, "peer", "", "host:port of this node, or id@host:port of a sentry, for the other validators to dial")
	set.StringVar(&entry.Contact, "contact", "", "how to reach its operator, such as an email address")
	set.StringVar(&entry.Provider, "provider-chain-id", "", "the chain that you validate, if this one follows it")
	set.StringVar(&entry.Operator, "operator", "", "your validator's operator address on that chain, such as cosmosvaloper1...")
	cmd.MarkFlagsRequiredTogether("provider-chain-id", "operator")
	set.StringVar(&trusted.address, "trusted-rpc", "", trustedRPCUsage)
	return cmd
}

// complete fills in from the home what the flags left out.
func complete(entry *listing.Listing, config *cmtconfig.Config) error {
	if _, err := sdk.AccAddressFromBech32(entry.Payee); err != nil && entry.Payee != "" {
		return fmt.Errorf("--payee: %w: give the address of an account on this chain", err)
	}
	// Many a name in staking ends with a space, which nobody can see.
	entry.Name, entry.Contact = strings.TrimSpace(cmp.Or(entry.Name, config.Moniker)), strings.TrimSpace(entry.Contact)
	entry.Peer = strings.TrimPrefix(strings.TrimSpace(entry.Peer), "tcp://")
	if entry.Peer != "" && !strings.Contains(entry.Peer, "@") {
		key, err := readKey(config.NodeKeyFile())
		if err != nil {
			return err
		}
		entry.Peer = string(p2p.PubKeyToID(key.PubKey())) + "@" + entry.Peer
	}
	return entry.Validate()
}

func sign(ctx context.Context, entry *listing.Listing, config *cmtconfig.Config, trusted trustedNode) error {
	if config.PrivValidatorListenAddr != "" {
		return withRemoteSigner(ctx, entry.Chain, config.PrivValidatorListenAddr, trusted, func(signer *privval.SignerClient, decided int64) error {
			return entry.Sign(signer, decided, time.Now())
		})
	}
	key, err := readKey(config.PrivValidatorKeyFile())
	if err != nil {
		return err
	}
	return entry.Sign(listing.LocalKey{PrivKey: key}, 1, time.Now())
}
