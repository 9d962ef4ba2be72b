package followed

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
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/module/listing"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

type optIn struct {
	listing         *types.Listing
	chain, provider *ibcclient.Chain
	payer           string
}

// OptIn returns the messages by which a payer proves the listing in a file to a chain. They are none if the chain has that opt-in.
func OptIn(ctx context.Context, path string, chain *ibcclient.Chain, providerRPC []string, payer string) ([]sdk.Msg, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entry, err := listing.Read(file, chain.ID())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if entry.Operator == "" {
		return nil, fmt.Errorf("%s is for a list: make it again, with --provider-chain-id and --operator", path)
	}
	provider, err := ibcclient.Dial(entry.Provider, providerRPC...)
	if err != nil {
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	}
	return optIn{entry.Message(), chain, provider, payer}.messages(ctx)
}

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
	prover, tag := Prover{Provider: o.provider, At: tip, ClientID: held.ID, Signer: o.payer}, o.listing.Tag()
	proof, record, err := prover.Record(ctx, o.listing.Operator)
	switch {
	case errors.Is(err, ErrNoValidator):
		return nil, fmt.Errorf("%w: make the listing again, with the right --operator", err)
	case err != nil:
		return nil, fmt.Errorf("--provider-rpc: %w", err)
	case !Names(record, tag):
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
func (o optIn) setWith(ctx context.Context, prover Prover, plan followtypes.Following, record followtypes.StakingRecord) (sdk.Msg, error) {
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
