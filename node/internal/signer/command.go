package signer

import (
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
)

// OverrideCommand returns the command with which an operator overrules the guard of a running node.
func OverrideCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "unsafe-override-signing-guard HEIGHT/ROUND/STEP",
		Short: "Make the running node sign after a position, though it can't show that this is safe",
		Long: `Make the running node sign after a position, though it can't show that this is safe.

Name the position that the node gives as "override", in its log and at /changeover_node. If the key has signed
anything after that position, it may now sign twice, and be slashed and jailed for good. Read
docs/reference/signing-guard.md first.

The override is used once. It does not outlast a restart, or a signature that the node is shown later.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := Override(cmd.Context(), server.GetServerContextFromCmd(cmd).Config, args[0]); err != nil {
				return err
			}
			cmd.Println("The node now signs after", args[0])
			return nil
		},
	}
}
