package changeover

import (
	"errors"
	"fmt"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/x/changeover/types"
)

const trueHeaderFlag = "true-header"

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report EVIDENCE.json",
		Short: "Give the chain evidence that its validators' nodes have no header for",
		Long: "Give the chain evidence that its validators' nodes have no header for. The file holds one piece, as CometBFT's broadcast_evidence takes it. " +
			"A double vote needs no key and no fee. A forged header needs --from, and a --node that has the chain's own header of that height, or else --" + trueHeaderFlag + ".",
		Example: "report evidence.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			clientCtx, err := client.GetClientTxContext(cmd)
			if err != nil {
				return err
			}
			var evidence cmttypes.Evidence
			if err = readCometJSON(args[0], &evidence); err == nil && evidence != nil {
				err = evidence.ValidateBasic()
			}
			if err != nil {
				return fmt.Errorf("%s is not evidence: %s", args[0], err.Error())
			}
			switch evidence := evidence.(type) {
			case *cmttypes.DuplicateVoteEvidence:
				return reportDoubleVote(cmd, clientCtx, evidence)
			case *cmttypes.LightClientAttackEvidence:
				return reportForgedHeader(cmd, clientCtx, evidence)
			}
			return fmt.Errorf("%s holds no evidence", args[0])
		},
	}
	flags.AddTxFlagsToCmd(cmd)
	cmd.Flags().String(trueHeaderFlag, "", "a file with the signed_header that the RPC's commit gives for the forged header's height")
	return cmd
}

func readCometJSON(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	return cmtjson.Unmarshal(text, into)
}

func reportDoubleVote(cmd *cobra.Command, clientCtx client.Context, evidence *cmttypes.DuplicateVoteEvidence) error {
	msg, err := types.NewMsgDoubleVote(evidence)
	if err != nil {
		return err
	}
	tx, err := types.FreeTx(msg)
	if err != nil {
		return err
	}
	if clientCtx.GenerateOnly || clientCtx.Simulate || clientCtx.Offline {
		return errors.New("a double vote needs no signature, and can only be sent: leave out --generate-only, --dry-run and --offline")
	}
	node, err := clientCtx.GetNode()
	if err != nil {
		return err
	}
	result, err := refusalsFail{node}.BroadcastTxSync(cmd.Context(), tx)
	if err != nil {
		return err
	}
	return clientCtx.PrintProto(sdk.NewResponseFormatBroadcastTx(result))
}

func reportForgedHeader(cmd *cobra.Command, clientCtx client.Context, evidence *cmttypes.LightClientAttackEvidence) error {
	if clientCtx.GetFromAddress().Empty() {
		return errors.New("a forged header needs a sender: name a key with --from")
	}
	own, err := trueHeader(cmd, clientCtx, evidence.ConflictingBlock.Height)
	if err != nil {
		return fmt.Errorf("read the chain's own header %d: %s: name a --node that has it, or give --%s", evidence.ConflictingBlock.Height, err.Error(), trueHeaderFlag)
	}
	msg, err := types.NewMsgForgedHeader(clientCtx.GetFromAddress().String(), evidence, own)
	if err != nil {
		return err
	}
	return send(cmd, clientCtx, msg)
}

// trueHeader is nil if the chain has not reached the height.
func trueHeader(cmd *cobra.Command, clientCtx client.Context, height int64) (*cmttypes.SignedHeader, error) {
	if path, _ := cmd.Flags().GetString(trueHeaderFlag); path != "" {
		own := new(cmttypes.SignedHeader)
		if err := readCometJSON(path, own); err != nil {
			return nil, err
		}
		if own.Header == nil || own.Commit == nil {
			return nil, fmt.Errorf("%s has no header and commit", path)
		}
		return own, nil
	}
	node, err := clientCtx.GetNode()
	if err != nil {
		return nil, err
	}
	status, err := node.Status(cmd.Context())
	if err != nil || status.SyncInfo.LatestBlockHeight < height {
		return nil, err
	}
	commit, err := node.Commit(cmd.Context(), &height)
	if err != nil {
		return nil, err
	}
	return &commit.SignedHeader, nil
}
