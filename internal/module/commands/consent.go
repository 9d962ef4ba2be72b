package commands

import (
	"fmt"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/keyfile"
	"example.org/changeover/x/changeover/types"
)

const (
	consentBesideNode = "It needs no network. Leave the node running, even if it has a remote signer."
	consentInItsPlace = `With a key file it needs no network, and the node may be running. With a remote signer (priv_validator_laddr)
the node must be stopped for a few blocks, since the signer connects to this command in its place. Then give --trusted-rpc.`
)

// An Attester has a remote signer's key attest to a text while its node is running.
type Attester func(config *cmtconfig.Config, text []byte) (types.Attestation, error)

// Consents returns the commands by which a validator's key consents to a change. beside is nil unless the node leaves them a way to the signer.
func Consents(beside Attester) []*cobra.Command {
	return []*cobra.Command{rotation(beside), editValidator(beside), resign(beside)}
}

// A consenter is a home's consensus key, wherever that is kept.
type consenter struct {
	beside  Attester
	chainID string
	trusted trustedNode
}

// consenterFor adds its flags and its help to a command.
func consenterFor(cmd *cobra.Command, beside Attester) *consenter {
	c := &consenter{beside: beside}
	cmd.Flags().StringVar(&c.chainID, "chain-id", "", "the chain that it validates; "+chainIDDefault)
	if beside != nil {
		cmd.Long += consentBesideNode
		return c
	}
	cmd.Long += consentInItsPlace
	cmd.Flags().StringVar(&c.trusted.address, "trusted-rpc", "", trustedRPCUsage)
	return c
}

func (c *consenter) attest(cmd *cobra.Command, text []byte) (a types.Attestation, err error) {
	var key crypto.PrivKey
	switch config := server.GetServerContextFromCmd(cmd).Config; {
	case config.PrivValidatorListenAddr == "":
		key, err = keyfile.Read(config.PrivValidatorKeyFile())
	case c.beside != nil:
		a, err = c.beside(config, text)
	default:
		key = ed25519.GenPrivKey() // it signs this one text, and is then forgotten
		err = withRemoteSigner(cmd.Context(), c.chainID, config.PrivValidatorListenAddr, c.trusted, func(signer *privval.SignerClient, decided int64) error {
			a.Grant = &types.HeartbeatKeyGrant{Key: key.PubKey().Bytes(), Height: decided, Time: time.Now().UTC()}
			proposal := a.Grant.Proposal()
			err := signer.SignProposal(c.chainID, proposal)
			a.Grant.Time, a.Grant.Signature = proposal.Timestamp, proposal.Signature
			return err
		})
	}
	if err != nil {
		return a, fmt.Errorf("%w: name the --home of the node that signs now", err)
	}
	if key != nil {
		a.Signature, err = key.Sign(text)
	}
	return a, err
}
