package commands

import (
	"bytes"
	"context"
	"fmt"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/keyfile"
	"example.org/changeover/internal/listing"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/x/changeover/types"
)

const rotationHelp = `Prints this listed validator's consent that a new key take its seat. LISTING is what the "listing" command
printed on the new key's machine. Nothing happens until the validator's payee sends the result, with
"tx changeover rotate-key".

`

const (
	rotationBesideNode = "It needs no network. Leave the node running, even if it has a remote signer."
	rotationInItsPlace = `With a key file it needs no network, and the node may be running. With a remote signer (priv_validator_laddr)
the node must be stopped for a few blocks, since the signer connects to this command in its place. Then give --trusted-rpc.`
)

// An Attester has a remote signer's key attest to a text while its node is running.
type Attester func(config *cmtconfig.Config, text []byte) (types.Attestation, error)

// Rotation returns the command by which a listed key names its successor. beside is nil unless the node leaves it a way to the signer.
func Rotation(beside Attester) *cobra.Command {
	var chainID string
	var trusted trustedNode
	cmd := &cobra.Command{
		Use: "rotation LISTING", Short: "Print this listed validator's consent to a new key", Long: rotationHelp + rotationBesideNode, Args: cobra.ExactArgs(1),
		Example: "rotation new-key.json > rotation.json",
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SilenceUsage = true
			chainID, err := chainOf(cmd, chainID)
			if err != nil {
				return err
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
			consent, err := attest(cmd.Context(), server.GetServerContextFromCmd(cmd).Config, beside, chainID, trusted, msg.Consent())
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
	cmd.Flags().StringVar(&chainID, "chain-id", "", "the chain whose list it is on; "+chainIDDefault)
	if beside == nil {
		cmd.Long = rotationHelp + rotationInItsPlace
		cmd.Flags().StringVar(&trusted.address, "trusted-rpc", "", trustedRPCUsage)
	}
	return cmd
}

func attest(ctx context.Context, config *cmtconfig.Config, beside Attester, chainID string, trusted trustedNode, text []byte) (a types.Attestation, err error) {
	var key crypto.PrivKey
	switch address := config.PrivValidatorListenAddr; {
	case address == "":
		key, err = keyfile.Read(config.PrivValidatorKeyFile())
	case beside != nil:
		return beside(config, text)
	default:
		key = ed25519.GenPrivKey() // it signs this one text, and is then forgotten
		err = withRemoteSigner(ctx, chainID, address, trusted, func(signer *privval.SignerClient, decided int64) error {
			a.Grant = &types.HeartbeatKeyGrant{Key: key.PubKey().Bytes(), Height: decided, Time: time.Now().UTC()}
			proposal := a.Grant.Proposal()
			err := signer.SignProposal(chainID, proposal)
			a.Grant.Time, a.Grant.Signature = proposal.Timestamp, proposal.Signature
			return err
		})
	}
	if err == nil {
		a.Signature, err = key.Sign(text)
	}
	return a, err
}
