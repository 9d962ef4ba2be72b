package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/listing"
	"example.org/changeover/node/internal/keyfile"
)

const listingHelp = `Prints this validator's listing: its consensus key, name, payee and peer address, signed by that key for
one chain. It holds no secret. Publish it at an address that people know to be yours, and a chain's team
can put you on a list of validators.

If the chain follows one that you validate, give --provider-chain-id and --operator too. Run this in a new home, with a
new key: your consensus key on that chain signs nothing. It then says what to do next.

With a key file it needs no network, and the node may be running. With a remote signer (priv_validator_laddr)
the node must be stopped, since the signer connects to this command in its place.`

// signerPatience is how long a remote signer is given to connect.
const signerPatience = 30 * time.Second

// Listing returns the command by which a validator offers its key for a list.
func Listing() *cobra.Command {
	var entry listing.Listing
	var trustedRPC string
	cmd := &cobra.Command{
		Use: "listing", Short: "Print this validator's signed entry for a list, or for opting in", Long: listingHelp, Args: cobra.NoArgs,
		Example: "listing --chain-id larkspur-1 --name Alder --payee cosmos1... --peer alder.example.org:26656 > alder.json",
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			config := server.GetServerContextFromCmd(cmd).Config
			entry.Chain = cmp.Or(entry.Chain, client.GetClientContextFromCmd(cmd).ChainID)
			if err := complete(&entry, config); err != nil {
				return err
			}
			if err := sign(cmd.Context(), &entry, config, trustedRPC); err != nil {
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
	set.StringVar(&entry.Chain, "chain-id", "", "the chain whose list it is for; by default, that in client.toml")
	set.StringVar(&entry.Name, "name", "", "the validator's name; by default, the moniker")
	set.StringVar(&entry.Payee, "payee", "", "the account that is paid for its work; with none, it goes unpaid")
	set.StringVar(&entry.Peer, "peer", "", "host:port of this node, or id@host:port of a sentry, for the other validators to dial")
	set.StringVar(&entry.Contact, "contact", "", "how to reach its operator, such as an email address")
	set.StringVar(&entry.Provider, "provider-chain-id", "", "the chain that you validate, if this one follows it")
	set.StringVar(&entry.Operator, "operator", "", "your validator's operator address on that chain, such as cosmosvaloper1...")
	cmd.MarkFlagsRequiredTogether("provider-chain-id", "operator")
	set.StringVar(&trustedRPC, "trusted-rpc", "", "a node of the chain that you trust; needed only by a remote signer that has voted on the chain")
	return cmd
}

// complete fills in from the home what the flags left out.
func complete(entry *listing.Listing, config *cmtconfig.Config) error {
	if entry.Chain == "" {
		return errors.New("name the chain with --chain-id")
	}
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

func readKey(path string) (crypto.PrivKey, error) {
	key, err := keyfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: run init first, or name the node's --home", err)
	}
	return key, err
}

func sign(ctx context.Context, entry *listing.Listing, config *cmtconfig.Config, trustedRPC string) error {
	if config.PrivValidatorListenAddr != "" {
		return signRemotely(ctx, entry, config.PrivValidatorListenAddr, trustedRPC)
	}
	key, err := readKey(config.PrivValidatorKeyFile())
	if err != nil {
		return err
	}
	return entry.Sign(listing.LocalKey{PrivKey: key}, 1, time.Now())
}

// signRemotely asks at height 1 unless it is told of a node to trust: a signer never goes back, so a
// height that the chain has not reached would silence it until then.
func signRemotely(ctx context.Context, entry *listing.Listing, address, trustedRPC string) error {
	endpoint, err := privval.NewSignerListener(address, log.NewNopLogger())
	if err != nil {
		return fmt.Errorf("listening for the remote signer: %w: stop the node first", err)
	}
	signer, err := privval.NewSignerClient(endpoint, entry.Chain)
	if err != nil {
		return err
	}
	defer func() { _ = endpoint.Stop() }()
	if err := signer.WaitForConnection(signerPatience); err != nil {
		return fmt.Errorf("no remote signer connected to %s in %s: start it, with %s among its chains", address, signerPatience, entry.Chain)
	}
	decided, remedy := int64(1), "if it has voted on that chain, give --trusted-rpc"
	if trustedRPC != "" {
		remedy = "read its log, and see that no node is using it"
		if decided, err = nextDecided(ctx, entry.Chain, trustedRPC); err != nil {
			return fmt.Errorf("--trusted-rpc: %w: name a node of the chain, which must go on without this validator for two blocks", err)
		}
	}
	if err := entry.Sign(signer, decided, time.Now()); err != nil {
		return fmt.Errorf("the remote signer would not sign for %s at height %d: %w: %s", entry.Chain, decided, err, remedy)
	}
	return nil
}

// nextDecided waits for a block later than any that a signer can have voted on by now.
func nextDecided(ctx context.Context, chainID, server string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	chain, err := ibcclient.Dial(chainID, server)
	if err != nil {
		return 0, err
	}
	height, err := chain.Height(ctx)
	if err != nil {
		return 0, err
	}
	return chain.WaitFor(ctx, height+2)
}
