package changeover

import (
	"context"
	"errors"
	"fmt"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/tx"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govcli "github.com/cosmos/cosmos-sdk/x/gov/client/cli"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/x/changeover/types"
)

// AutoCLIOptions describes the module's queries to the command line.
func (AppModule) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{Query: &autocliv1.ServiceCommandDescriptor{
		Service: types.Query_serviceDesc.ServiceName,
		RpcCommandOptions: []*autocliv1.RpcCommandOptions{
			{RpcMethod: "Status", Short: "Show the latest changeover, its gate and both sets"},
			{RpcMethod: "Signers", Short: "List who signs the blocks, with each one's power, payee, missed blocks and earnings"},
			{RpcMethod: "FormerSigners", Short: "List the keys that have been removed from the active set, with their names"},
			{RpcMethod: "StakersShare", Short: "Show the share of the inflation that the signers' pay leaves to the stakers"},
			{RpcMethod: "KeyRotations", Short: "List the listed keys that have been replaced"},
			{RpcMethod: "Profiles", Short: "List what validators have changed of their own listings, and who has resigned"},
			{RpcMethod: "DoubleVotes", Short: "List the double votes that transactions have reported"},
			{
				RpcMethod: "Answered", Use: "answered [hex-address] [height]", Short: "Show whether a key has been punished for what it signed at a height",
				PositionalArgs: []*autocliv1.PositionalArgDescriptor{{ProtoField: "address"}, {ProtoField: "height"}},
			},
			{RpcMethod: "History", Short: "List every changeover, or a page of them"},
			{
				RpcMethod: "PastValidators", Use: "past-validators [height] [validators-hash]", Short: "Show the validator set of a past height",
				PositionalArgs: []*autocliv1.PositionalArgDescriptor{{ProtoField: "height"}, {ProtoField: "validators_hash", Optional: true}},
			},
			{RpcMethod: "Bridges", Short: "List the blocks after which the validator set had drifted far, whose headers the chain keeps"},
			{
				RpcMethod: "HandoffHeader", Use: "handoff-header [height]", Short: "Show a handoff's or a bridge's signed header, if the chain keeps it",
				PositionalArgs: []*autocliv1.PositionalArgDescriptor{{ProtoField: "height"}},
			},
			{
				RpcMethod:      "ValidatorStatus",
				Use:            "validator-status [consensus-address]",
				Short:          "Show whether a validator owes a heartbeat, and whether it may leave",
				PositionalArgs: []*autocliv1.PositionalArgDescriptor{{ProtoField: "address"}},
			},
		},
	}}
}

// GetTxCmd gives autocli the module's commands. Those that it would generate
// check nothing, and exit with zero when the node refuses the transaction.
func (AppModule) GetTxCmd() *cobra.Command {
	plan := proposalCommand(readPlan, &cobra.Command{
		Use:     "plan PLAN.json",
		Short:   "Propose that the chain change hands",
		Long:    "Propose that the chain change hands. The file holds a plan: its source, and optionally rules and a handoff_bonus.",
		Example: `plan plan.json --title "Join the provider" --summary "..." --deposit 10000000stake --from me`,
		Args:    cobra.ExactArgs(1),
	})
	cancel := proposalCommand(readCancel, &cobra.Command{
		Use:     "cancel",
		Short:   "Propose to withdraw the plan, which can be done until the swap",
		Example: `cancel --title "Stay as we are" --summary "..." --deposit 10000000stake --from me`,
		Args:    cobra.NoArgs,
	})
	module := &cobra.Command{Use: types.ModuleName, Short: "Propose a changeover or its end, rotate a listed key, or report misbehaviour", RunE: client.ValidateCmd}
	module.AddCommand(plan, cancel, enactCommand(), rotateKeyCommand(), reportCommand())
	return module
}

func rotateKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate-key ROTATION.json",
		Short: "Give a listed validator's seat to its new key",
		Long: "Give a listed validator's seat to its new key, as soon as a node with that key is ready. " +
			"The `rotation` command prints the file, on the old key's machine. The validator's payee sends it.",
		Example: "rotate-key rotation.json --from operator",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			clientCtx, err := client.GetClientTxContext(cmd)
			if err != nil {
				return err
			}
			var msg types.MsgRotateKey
			text, err := textfile.Read(args[0])
			if err == nil {
				err = clientCtx.Codec.UnmarshalJSON(text, &msg)
			}
			if err == nil {
				err = msg.ValidateBasic()
			}
			if err != nil {
				return fmt.Errorf("%s is not a rotation: %s: name what the `rotation` command printed", args[0], err.Error())
			}
			if !clientCtx.GetFromAddress().Equals(sdk.MustAccAddressFromBech32(msg.Payee)) {
				return fmt.Errorf("only the validator's payee may send it: give --from the key of %s", msg.Payee)
			}
			return send(cmd, clientCtx, &msg)
		},
	}
	flags.AddTxFlagsToCmd(cmd)
	return cmd
}

func governance() string { return authtypes.NewModuleAddress(govtypes.ModuleName).String() }

const planAdvice = `name a file such as {"source": {"@type": "/changeover.v1.StakingTerms"}}, ` +
	"or give what `changeover propose plan` drafts to `tx gov submit-proposal`"

func readPlan(clientCtx client.Context, args []string) (sdk.Msg, error) {
	text, err := textfile.Read(args[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, planAdvice)
	}
	msg := &types.MsgPlan{Authority: governance()}
	if err = clientCtx.Codec.UnmarshalJSON(text, &msg.Plan); err == nil {
		err = msg.ValidateBasic()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a plan: %s: %s", args[0], err.Error(), planAdvice)
	}
	return msg, nil
}

func readCancel(client.Context, []string) (sdk.Msg, error) {
	return &types.MsgCancel{Authority: governance()}, nil
}

// proposalCommand makes a command put a message to governance.
func proposalCommand(read func(client.Context, []string) (sdk.Msg, error), cmd *cobra.Command) *cobra.Command {
	flags.AddTxFlagsToCmd(cmd)
	govcli.AddGovPropFlagsToCmd(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		clientCtx, err := client.GetClientTxContext(cmd)
		if err != nil {
			return err
		}
		msg, err := read(clientCtx, args)
		if err != nil {
			return err
		}
		return propose(cmd, clientCtx, msg)
	}
	return cmd
}

func propose(cmd *cobra.Command, clientCtx client.Context, msg sdk.Msg) error {
	proposal, err := govcli.ReadGovPropFlags(clientCtx, cmd.Flags()) //nolint:staticcheck // SDK 0.50 has no other
	switch {
	case err != nil:
		return err
	case proposal.Proposer == "":
		return errors.New("a proposal needs a proposer: name a key with --from")
	case proposal.Title == "" || proposal.Summary == "":
		return errors.New("a proposal needs --title and --summary")
	}
	if err := tie(cmd.Context(), clientCtx, msg); err != nil {
		if !clientCtx.GenerateOnly && !clientCtx.Offline {
			return err
		}
		cmd.PrintErrf("Warning: the chain was not read (%s), so this proposal would override any plan that passes before it.\n", err)
	}
	if err := proposal.SetMsgs([]sdk.Msg{msg}); err != nil {
		return err
	}
	return send(cmd, clientCtx, proposal)
}

// tie makes a plan or a cancellation fail if another vote overtakes it.
func tie(ctx context.Context, clientCtx client.Context, msg sdk.Msg) error {
	if clientCtx.Offline {
		return errors.New("the command is offline")
	}
	answer, err := types.NewQueryClient(clientCtx).History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return err
	}
	if answer.Basis == nil {
		return errors.New("the node runs an earlier release of x/changeover: use the binary that the chain runs")
	}
	switch msg := msg.(type) {
	case *types.MsgPlan:
		msg.Basis = answer.Basis
	case *types.MsgCancel:
		latest := types.History(answer.Changeovers).Latest()
		if msg.PlanId = latest.Id; !latest.Phase.Pending() { // the plan's own proposal is still in the vote
			msg.PlanId++
		}
	}
	return nil
}

func send(cmd *cobra.Command, clientCtx client.Context, msgs ...sdk.Msg) error {
	factory, err := tx.NewFactoryCLI(clientCtx, cmd.Flags())
	if err != nil {
		return err
	}
	// A trial run finds what would otherwise fail only in a block, after the command has ended.
	if !clientCtx.GenerateOnly && !clientCtx.Offline && !cmd.Flags().Changed(flags.FlagGas) {
		factory = factory.WithSimulateAndExecute(true).WithGasAdjustment(max(factory.GasAdjustment(), 1.5))
	}
	if clientCtx.Client != nil {
		clientCtx = clientCtx.WithClient(refusalsFail{clientCtx.Client})
	}
	return tx.GenerateOrBroadcastTxWithFactory(clientCtx, factory, msgs...)
}

// refusalsFail is a node whose refusal of a transaction is an error, and not just a result to print.
type refusalsFail struct{ client.CometRPC }

func (n refusalsFail) BroadcastTxSync(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	result, err := n.CometRPC.BroadcastTxSync(ctx, tx)
	if err == nil && result.Code != 0 {
		return nil, fmt.Errorf("the node refused the transaction: %s", result.Log)
	}
	return result, err
}
