package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/listing"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/node/internal/keyfile"
	"example.org/changeover/node/internal/signer"
	"example.org/changeover/x/changeover/types"
)

const rotationHelp = `Prints this listed validator's consent that a new key take its seat. LISTING is what the "listing" command
printed on the new key's machine. Nothing happens until the validator's payee sends the result, with
"tx changeover rotate-key".

It needs no network. Leave the node running, even if it has a remote signer.`

// Rotation returns the command by which a listed key names its successor.
func Rotation() *cobra.Command {
	var chainID string
	cmd := &cobra.Command{
		Use: "rotation LISTING", Short: "Print this listed validator's consent to a new key", Long: rotationHelp, Args: cobra.ExactArgs(1),
		Example: "rotation new-key.json > rotation.json",
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SilenceUsage = true
			if chainID = cmp.Or(chainID, client.GetClientContextFromCmd(cmd).ChainID); chainID == "" {
				return errors.New("name the chain with --chain-id")
			}
			text, err := textfile.Read(args[0])
			if err != nil {
				return fmt.Errorf("%w: name the new key's listing", err)
			}
			next, err := listing.Read(bytes.NewReader(text), chainID)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if next.Payee == "" {
				return fmt.Errorf("%s names no payee: give `listing` the --payee that is on the list. With none there, only an amendment can change the key", args[0])
			}
			msg := &types.MsgRotateKey{Payee: next.Payee, Listing: *next.Message()}
			consent, err := attest(server.GetServerContextFromCmd(cmd).Config, msg.Consent())
			if err != nil {
				return fmt.Errorf("%w: name the --home of the node that signs now", err)
			}
			msg.Signature, msg.Grant = consent.Signature, consent.Grant
			if key, err := next.Key.Parse(); err == nil && msg.ConsentedBy(key) {
				return fmt.Errorf("%s lists this home's own key: name the new key's listing, and the --home of the old key", args[0])
			}
			if text, err = codec.ProtoMarshalJSON(msg, nil); err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&chainID, "chain-id", "", "the chain whose list it is on; by default, that in client.toml")
	return cmd
}

func attest(config *cmtconfig.Config, text []byte) (a types.Attestation, _ error) {
	if config.PrivValidatorListenAddr != "" {
		return signer.AttestByWarrant(config, text)
	}
	key, err := keyfile.Read(config.PrivValidatorKeyFile())
	if err == nil {
		a.Signature, err = key.Sign(text)
	}
	return a, err
}
