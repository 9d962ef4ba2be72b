package commands

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/spf13/cobra"

	"example.org/changeover/x/changeover/types"
)

const editHelp = `Prints this listed or following validator's consent to a new name, payee or details. What no flag sets stays as it is.
Nothing happens until its present payee sends the result, within a day, with "tx changeover enact".

`

const resignHelp = `Prints this listed or following validator's resignation. Nothing happens until its payee sends the result, within a day,
with "tx changeover enact". That cannot be taken back, and the key can never be listed again. The resignation waits while
the chain would stall without the validator, so keep the node running until "query changeover validator-status" says that it may leave.

`

func editValidator(beside Attester) *cobra.Command {
	msg := &types.MsgEditValidator{Details: &types.Details{}}
	cmd := requesting(msg, &msg.Sender, beside, &cobra.Command{
		Use: "edit-validator", Short: "Print this validator's consent to a new name, payee or details", Long: editHelp,
		Example: "edit-validator --sender cosmos1... --name Alder --website https://alder.example > edit.json",
	})
	set, keep := cmd.Flags(), stakingtypes.DoNotModifyDesc
	set.StringVar(&msg.Name, "name", "", "its new name")
	set.StringVar(&msg.Payee, "new-payee", "", "the account that is paid from now on, and that must send its next request")
	set.StringVar(&msg.Details.Identity, "identity", keep, "the suffix of a Keybase key, by which explorers find its logo")
	set.StringVar(&msg.Details.Website, "website", keep, "its website")
	set.StringVar(&msg.Details.SecurityContact, "security-contact", keep, "how to reach its operator")
	set.StringVar(&msg.Details.Details, "details", keep, "a line about it")
	cmd.MarkFlagsOneRequired("name", "new-payee", "identity", "website", "security-contact", "details")
	cmd.PreRun = func(*cobra.Command, []string) { msg.Name = strings.TrimSpace(msg.Name) }
	return cmd
}

func resign(beside Attester) *cobra.Command {
	msg := &types.MsgResign{}
	return requesting(msg, &msg.Sender, beside, &cobra.Command{
		Use: "resign", Short: "Print this validator's resignation", Long: resignHelp, Example: "resign --sender cosmos1... > resignation.json",
	})
}

// requesting makes a command print a message with the consensus key's consent.
func requesting(msg types.Consented, sender *string, beside Attester, cmd *cobra.Command) *cobra.Command {
	key, consent := consenterFor(cmd, beside), msg.Consenting()
	cmd.Flags().StringVar(sender, "sender", "", "the address of its present payee or, if it has none, of any account that will send this")
	cmd.Flags().StringVar(&consent.Validator, "validator", "", "its consensus address, as \"query changeover signers\" shows it; needed only with a remote signer")
	cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) (err error) {
		cmd.SilenceUsage = true
		if key.chainID, err = chainOf(cmd, key.chainID); err != nil {
			return err
		}
		config := server.GetServerContextFromCmd(cmd).Config
		switch {
		case *sender == "":
			return errors.New("give --sender, the address of the validator's present payee")
		case consent.Validator == "" && config.PrivValidatorListenAddr != "":
			return errors.New("the key is with a remote signer: give --validator, its address in `query changeover signers`")
		case consent.Validator == "":
			own, err := readKey(config.PrivValidatorKeyFile())
			if err != nil {
				return err
			}
			consent.Validator = sdk.ConsAddress(own.PubKey().Address()).String()
		}
		if err := msg.ValidateBasic(); err != nil {
			return errors.New(err.Error()) // without the SDK's file and line
		}
		consent.Time = time.Now().UTC()
		attested, err := key.attest(cmd, msg.Text(key.chainID))
		if err != nil {
			return err
		}
		consent.Signature, consent.Grant = attested.Signature, attested.Grant
		text, err := client.GetClientContextFromCmd(cmd).Codec.MarshalInterfaceJSON(msg)
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "{\"messages\": [%s]}\n", text)
		}
		return err
	}
	return cmd
}
