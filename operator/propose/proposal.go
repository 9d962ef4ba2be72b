// Package propose drafts, from the live chains, the files that a changeover needs signed: the
// provider's consumer registration, its launch, and the chain's governance proposal. They are in the
// forms that the chains' own command lines take, so this package never holds a key.
package propose

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	followtypes "example.org/changeover/x/changeover/follow/types"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// proposal is the file that `tx gov submit-proposal` takes.
type proposal struct {
	doctor.Submission
	Messages []json.RawMessage `json:"messages"`
}

var messageCodec = sync.OnceValue(func() *codec.ProtoCodec {
	registry := codectypes.NewInterfaceRegistry()
	sdk.RegisterInterfaces(registry)
	types.RegisterInterfaces(registry)
	providertypes.RegisterInterfaces(registry)
	followtypes.RegisterInterfaces(registry)
	consensustypes.RegisterInterfaces(registry)
	return codec.NewProtoCodec(registry)
})

// Choices are what a chain team decides about its plan.
type Choices struct {
	Terms   types.Terms
	Foreign json.RawMessage // in place of Terms, as checked by ForeignTerms
	To      string          // who gets the chain, for the voters to read
	When    string          // what the swap waits for, if that is more than the gate
	Caveat  string          // ends the summary, even one that the team has written
	Rules   types.Rules
	Bonus   sdk.Coins
	Replace bool // cancel the plan that is pending
	// Title and Summary replace those that would be written.
	Title, Summary string
}

// Plan drafts the proposal for a changeover. It spells every rule out, so that voters see what
// they approve, and first raises the evidence window if the plan would be refused without.
func Plan(ctx context.Context, network gather.Network, c Choices) ([]byte, error) {
	if c.Foreign != nil {
		c.Terms = standIn
	}
	plan, err := types.NewPlan(c.Terms, c.Rules.WithDefaults())
	if err != nil {
		return nil, err
	}
	plan.HandoffBonus = c.Bonus
	authority, err := network.Governance(ctx)
	if err != nil {
		return nil, err
	}
	msg := &types.MsgPlan{Authority: authority, Plan: plan}
	if err := validate(msg); err != nil {
		return nil, fmt.Errorf("%w: change the flag or the file that it comes from", err)
	}
	msgs, err := raiseEvidenceWindow(ctx, network, authority)
	if err != nil {
		return nil, err
	}
	summary := summarise(network.Chain.ID(), c, plan)
	if len(msgs) > 0 {
		summary += " The evidence window is raised to the unbonding period, so that the old stake answers for its keys until it unbonds."
	}
	if c.Replace {
		msgs, summary = append(msgs, &types.MsgCancel{Authority: authority}), summary+" The plan that is pending is cancelled."
	}
	title := cmp.Or(c.Title, fmt.Sprintf("Hand %s over to a new validator set", network.Chain.ID()))
	return write(ctx, network, title, strings.TrimSpace(cmp.Or(c.Summary, summary)+" "+c.Caveat), append(msgs, msg), c.Foreign)
}

// validate checks a plan as its chain would. The SDK reads addresses by a prefix that is global to the process.
func validate(msg *types.MsgPlan) error {
	if prefix, _, err := bech32.DecodeAndConvert(msg.Authority); err == nil {
		sdk.GetConfig().SetBech32PrefixForAccount(prefix, prefix+sdk.PrefixPublic)
	}
	return msg.ValidateBasic()
}

func summarise(chain string, c Choices, plan types.Plan) string {
	rules := plan.Rules.Handoff()
	gate := fmt.Sprintf("%s of the new power is ready, or once more than two-thirds is and no more has come for %s", rules.Margin, overview.Span(rules.Patience))
	text := fmt.Sprintf("This hands %s over, with no halt, to %s. The swap happens once %s. "+
		"Until then the present validators carry on, governance can cancel, and validators with up to %s of the power may be left out if they stop, or are silent for %s.",
		chain, c.To, cmp.Or(c.When, gate), rules.ShedCap, overview.Span(rules.ShedAfter))
	if !plan.HandoffBonus.IsZero() {
		text += fmt.Sprintf(" Those who sign the handoff share %s from the community pool.", plan.HandoffBonus)
	}
	return text
}

func raiseEvidenceWindow(ctx context.Context, network gather.Network, authority string) ([]sdk.Msg, error) {
	unbonding, err := network.Unbonding(ctx)
	if err != nil {
		return nil, err
	}
	response, err := consensustypes.NewQueryClient(network.Chain).Params(ctx, &consensustypes.QueryParamsRequest{})
	now := response.GetParams()
	if err != nil || now.GetEvidence() == nil || now.Evidence.MaxAgeDuration >= unbonding {
		return nil, err
	}
	now.Evidence.MaxAgeDuration = unbonding
	return []sdk.Msg{&consensustypes.MsgUpdateParams{Authority: authority, Block: now.Block, Evidence: now.Evidence, Validator: now.Validator, Abci: now.Abci}}, nil
}

// Cancel drafts the proposal that withdraws the pending plan.
func Cancel(ctx context.Context, network gather.Network) ([]byte, error) {
	p, err := gather.New(network).Glance(ctx)
	if err != nil {
		return nil, err
	}
	if !p.Phase.Pending() {
		return nil, fmt.Errorf("%s is %s, so there is nothing to cancel: see `changeover status`", p.Chain, p.Phase)
	}
	authority, err := network.Governance(ctx)
	if err != nil {
		return nil, err
	}
	return write(ctx, network, "Cancel the changeover", fmt.Sprintf("This withdraws plan %d, unless the swap comes first. The present validators carry on.", p.Plan.ID),
		[]sdk.Msg{&types.MsgCancel{Authority: authority}}, nil)
}

func write(ctx context.Context, network gather.Network, title, summary string, msgs []sdk.Msg, foreign json.RawMessage) ([]byte, error) {
	params, err := gov.NewQueryClient(network.Chain).Params(ctx, &gov.QueryParamsRequest{})
	if err != nil && !gather.NotServed(err) {
		return nil, err
	}
	file := proposal{Submission: doctor.Submission{Title: title, Summary: summary, Deposit: sdk.Coins(params.GetParams().GetMinDeposit()).String()}}
	for _, msg := range msgs {
		text, err := messageCodec().MarshalInterfaceJSON(msg)
		if _, plans := msg.(*types.MsgPlan); plans && foreign != nil && err == nil {
			text, err = withTerms(text, foreign)
		}
		if err != nil {
			return nil, err
		}
		file.Messages = append(file.Messages, text)
	}
	return json.MarshalIndent(file, "", "  ")
}
