package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/tx"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/listing"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

const optInHelp = `Proves to this chain that a validator of the chain that it follows has opted in, with a listing that the listing command
printed. The listing's tag must be in the validator's details there. Any account may pay for this.

It is needed once for a listing, and not at all if a courier reads the listing from where it is published.
To opt out, take the tag out of the details, and couriers will prove that.`

// OptIn returns the command by which a validator brings its own opt-in to the chain.
func OptIn() *cobra.Command {
	var providerRPC admit.Addresses
	cmd := &cobra.Command{
		Use: "opt-in LISTING", Short: "Prove that a validator of the followed chain has opted in", Long: optInHelp, Args: cobra.ExactArgs(1),
		Example: "opt-in alder.json --provider-rpc https://rpc.meridian.example --node https://rpc.larkspur.example --chain-id larkspur-1 --from alder --gas-prices 0.01ulark",
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SilenceUsage = true
			// A header of a large set takes several times the default gas.
			for name, value := range map[string]string{flags.FlagGas: flags.GasFlagAuto, flags.FlagGasAdjustment: "1.5"} {
				if !cmd.Flags().Changed(name) {
					_ = cmd.Flags().Set(name, value) // both flags exist
				}
			}
			clientCtx, err := client.GetClientTxContext(cmd)
			if err != nil {
				return err
			}
			o, err := newOptIn(args[0], clientCtx, providerRPC)
			if err != nil {
				return err
			}
			msgs, err := o.messages(cmd.Context())
			if err != nil {
				return err
			}
			if len(msgs) == 0 {
				_, err := fmt.Fprintln(cmd.ErrOrStderr(), "The chain has this opt-in already.")
				return err
			}
			node, err := admit.Dial(clientCtx.NodeURI) // the SDK's client drops a key in the query, and prints one in the path
			if err != nil {
				return err
			}
			return tx.GenerateOrBroadcastTxCLI(clientCtx.WithClient(node), cmd.Flags(), msgs...)
		},
	}
	flags.AddTxFlagsToCmd(cmd)
	cmd.Flags().Var(&providerRPC, "provider-rpc", "RPC addresses of the chain that is followed; none is trusted")
	_, _ = cmd.MarkFlagRequired("provider-rpc"), cmd.MarkFlagRequired(flags.FlagFrom) // both flags exist
	return cmd
}

type optIn struct {
	listing         *types.Listing
	chain, provider *ibcclient.Chain
	payer           string
}

func newOptIn(path string, clientCtx client.Context, providerRPC []string) (o optIn, _ error) {
	if clientCtx.ChainID == "" {
		return o, errors.New("name the chain with --chain-id")
	}
	file, err := os.Open(path)
	if err != nil {
		return o, err
	}
	defer file.Close()
	entry, err := listing.Read(file, clientCtx.ChainID)
	if err != nil {
		return o, fmt.Errorf("%s: %w", path, err)
	}
	if entry.Operator == "" {
		return o, fmt.Errorf("%s is for a list: make it again, with --provider-chain-id and --operator", path)
	}
	o.listing, o.payer = entry.Message(), clientCtx.GetFromAddress().String()
	if o.chain, err = ibcclient.Dial(entry.Chain, clientCtx.NodeURI); err != nil {
		return o, fmt.Errorf("--node: %w", err)
	}
	if o.provider, err = ibcclient.Dial(entry.Provider, providerRPC...); err != nil {
		return o, fmt.Errorf("--provider-rpc: %w", err)
	}
	return o, nil
}

// messages are none if the chain has the opt-in.
func (o optIn) messages(ctx context.Context) ([]sdk.Msg, error) {
	plan, err := o.plan(ctx)
	if err != nil {
		return nil, err
	}
	held, err := o.chain.Client(ctx, plan.Terms.ClientId) // first, so that no relayer can put it ahead of the tip
	if err != nil {
		return nil, fmt.Errorf("--node: %w", err)
	}
	tip, err := o.provider.Tip(ctx)
	if err == nil { // a header vouches for the block before it, and the tag may be in the newest
		tip, err = o.nextHeader(ctx, tip.Height)
	}
	if err != nil {
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	}
	prover, tag := followed.Prover{Provider: o.provider, At: tip, ClientID: held.ID, Signer: o.payer}, o.listing.Tag()
	proof, record, err := prover.Record(ctx, o.listing.Operator)
	switch {
	case errors.Is(err, followed.ErrNoValidator):
		return nil, fmt.Errorf("%w: make the listing again, with the right --operator", err)
	case err != nil:
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	case !followed.Names(record, tag):
		details := strings.ReplaceAll(strings.TrimSpace(record.Description.Details+" "+tag), "'", `'\''`)
		return nil, fmt.Errorf("the validator's details lack this listing's tag: on %s, run `tx staking edit-validator --details '%s'`", o.provider.ID(), details)
	case slices.ContainsFunc(plan.OptIns, func(known followtypes.OptIn) bool {
		return !known.Outdated && known.Newest().GetTag() == tag && bytes.Equal(known.Newest().KeyHash, record.KeyHash())
	}):
		return nil, nil
	}
	stake, err := proof.Staked()
	if err != nil {
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	}
	msgs, err := held.Updates(ctx, o.provider, tip, ibcclient.Bisect, o.payer)
	if err == nil && !plan.Provider.Admits(record.KeyHash(), stake) {
		var set sdk.Msg
		set, err = o.setWith(ctx, prover, plan, record)
		msgs = append(msgs, set)
	}
	proof.Listing = o.listing
	return append(msgs, proof), err
}

func (o optIn) nextHeader(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := o.provider.WaitFor(ctx, height+1); err != nil {
		return nil, err
	}
	return o.provider.Tip(ctx)
}

func (o optIn) plan(ctx context.Context) (followtypes.Following, error) {
	answer, err := followtypes.NewQueryClient(o.chain).Following(ctx, &followtypes.QueryFollowingRequest{})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return followtypes.Following{}, fmt.Errorf("--node: %w", err)
	}
	for _, plan := range slices.Backward(answer.GetFollowing()) {
		if plan.Terms.ChainId == o.provider.ID() {
			return plan, nil
		}
	}
	return followtypes.Following{}, fmt.Errorf("%s has no plan to follow %s: run this once governance has approved one", o.chain.ID(), o.provider.ID())
}

// setWith proves the provider's set, for a validator that is in none that the chain knows.
func (o optIn) setWith(ctx context.Context, prover followed.Prover, plan followtypes.Following, record followtypes.StakingRecord) (sdk.Msg, error) {
	set, err := prover.Set(ctx)
	if err != nil {
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	}
	members, _, err := set.Members()
	switch waiting := plan.Provider.Waiting; {
	case err != nil:
		return nil, err
	case (&followtypes.ProvenSet{Members: members}).PowerOf(record.KeyHash()) == 0:
		return nil, fmt.Errorf("%s is not in the active set of %s: run this once it is", o.listing.Operator, o.provider.ID())
	case waiting != nil:
		return nil, fmt.Errorf("the validator is newer than the set that the chain was last shown: run this after %s, when it takes another",
			waiting.Proven.Time.Add(plan.Terms.Delay).UTC().Format(time.RFC3339))
	}
	return set, nil
}
