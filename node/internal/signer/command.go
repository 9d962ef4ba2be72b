package signer

import (
	"fmt"
	"os"
	"strings"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
)

// commandLine is for an operator to paste into a shell.
func commandLine(command, home string) string {
	return fmt.Sprintf("%s %s --home '%s'", os.Args[0], command, strings.ReplaceAll(home, "'", `'\''`))
}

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

// TakeKeyCommand returns the command with which an operator moves a local key to this home.
func TakeKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "take-key",
		Short: "Let this stopped node take over its validator key from another node, or from a lost disk",
		Long: `Let this stopped node take over its validator key from another node, or from a lost disk.

First stop every other node with the key for good. If one is only paused or partitioned while the chain waits for this
validator, the key may double-sign, and be slashed and jailed for good.

At its next start the node claims the key's lease. The command is then spent, as it is if the other node is seen to vote.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cmd.SilenceUsage = true
			if err := TakeKey(server.GetServerContextFromCmd(cmd).Config); err != nil {
				return err
			}
			cmd.Println("Start the node. It will take the key's lease, and then sign.")
			return nil
		},
	}
}
