package commands

import (
	"bytes"
	"fmt"

	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/x/changeover/types"
)

const rotationHelp = `Prints this listed validator's consent that a new key take its seat. LISTING is what the "listing" command
printed on the new key's machine. Nothing happens until the validator's payee sends the result, with
"tx changeover rotate-key".

`

func rotation(beside Attester) *cobra.Command {
	cmd := &cobra.Command{
		Use: "rotation LISTING", Short: "Print this listed validator's consent to a new key", Long: rotationHelp, Args: cobra.ExactArgs(1),
		Example: "rotation new-key.json > rotation.json",
	}
	old := consenterFor(cmd, beside)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		cmd.SilenceUsage = true
		if old.chainID, err = chainOf(cmd, old.chainID); err != nil {
			return err
		}
		text, err := textfile.Read(args[0])
		if err != nil {
			return fmt.Errorf("%w: name the new key's listing", err)
		}
		next, err := listing.Read(bytes.NewReader(text), old.chainID)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if next.Payee == "" {
			return fmt.Errorf("%s names no payee: give `listing` the --payee that is on the list. With none there, only an amendment can change the key", args[0])
		}
		msg := &types.MsgRotateKey{Payee: next.Payee, Listing: *next.Message()}
		consent, err := old.attest(cmd, msg.Consent())
		if err != nil {
			return err
		}
		msg.Signature, msg.Grant = consent.Signature, consent.Grant
		if key, err := next.Key.Parse(); err == nil && msg.ConsentedBy(key) {
			return fmt.Errorf("%s lists this home's own key: name the new key's listing, and the --home of the old key", args[0])
		}
		if text, err = codec.ProtoMarshalJSON(msg, nil); err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
		}
		return err
	}
	return cmd
}
