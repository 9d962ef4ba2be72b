package changeover

import (
	"encoding/json"
	"fmt"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/textfile"
)

// enactCommand is for a chain whose authority is a key or a multisig, and not governance, and for what a validator asks for itself.
func enactCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enact DRAFT",
		Short:   "Send a draft with no vote: a validator's edit, resignation or opt-in, or a proposal as the chain's authority",
		Example: "enact plan.json --from authority",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			clientCtx, err := client.GetClientTxContext(cmd)
			if err != nil {
				return err
			}
			msgs, err := readDraft(clientCtx, args[0])
			if err != nil {
				return fmt.Errorf("%w: name a file that `changeover propose`, `edit-validator` or `resign` has drafted, or one such as {\"messages\": [...]}", err)
			}
			return send(cmd, clientCtx, msgs...)
		},
	}
	flags.AddTxFlagsToCmd(cmd)
	return cmd
}

func readDraft(clientCtx client.Context, path string) ([]sdk.Msg, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var draft struct{ Messages []json.RawMessage }
	if err := json.Unmarshal(text, &draft); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(draft.Messages) == 0 {
		return nil, fmt.Errorf("%s has no messages", path)
	}
	msgs := make([]sdk.Msg, len(draft.Messages))
	for i, raw := range draft.Messages {
		if err := clientCtx.Codec.UnmarshalInterfaceJSON(raw, &msgs[i]); err != nil {
			return nil, fmt.Errorf("message %d of %s: %w", i+1, path, err)
		}
	}
	return msgs, nil
}
