// Package propose drafts, from the live chains, the files that a changeover needs signed: the
// provider's consumer registration, its launch, and the chain's governance proposal. They are in the
// forms that the chains' own command lines take, so this package never holds a key.
package propose

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	tendermint "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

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
	clienttypes.RegisterInterfaces(registry)
	tendermint.RegisterInterfaces(registry)
	return codec.NewProtoCodec(registry)
})

// Draft is the file that `tx changeover enact` takes, for messages that need no vote.
func Draft(msgs ...sdk.Msg) (_ []byte, err error) {
	encoded := make([]json.RawMessage, len(msgs))
	for i, msg := range msgs {
		if encoded[i], err = messageCodec().MarshalInterfaceJSON(msg); err != nil {
			return nil, err
		}
	}
	return json.Marshal(map[string]any{"messages": encoded})
}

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
	// SignersVote is the share of today's votes in governance that the signers get. Unless it is set, they keep what they have.
	//
	// It lets proposals pass after the old validators have unbonded or stopped voting. It is off because it changes who governs, and
	// signers with a third of the votes can veto their own replacement. Turn it on if the stakers may not make a quorum after the
	// handoff. See journal/who-governs.md.
	SignersVote types.Fraction
	// Title and Summary replace those that would be written.
	Title, Summary string

	standing doctor.Lists
	changes  []string // to the terms in power
}

// Plan drafts the proposal for a changeover, after [Choices.Read]. It spells every rule out, so that voters see what they approve.
// The proposal has one message, since gov/v1beta1 can list no other kind, and that message fails if another vote overtakes it.
func Plan(ctx context.Context, network gather.Network, c Choices) ([]byte, error) {
	if c.Foreign != nil {
		c.Terms = standIn
	}
	plan, err := types.NewPlan(c.Terms, c.withLastingRules().WithDefaults())
	if err != nil {
		return nil, err
	}
	plan.HandoffBonus = c.Bonus
	governs, err := c.chooseVotes(ctx, network, &plan)
	if err != nil {
		return nil, err
	}
	authority, err := network.Governance(ctx)
	if err != nil {
		return nil, err
	}
	msg := &types.MsgPlan{Authority: authority, Plan: plan, Basis: c.standing.Basis}
	_, byMember := c.Terms.(*types.ListChanges)
	if byMember { // the chain fills in the rest, and each change names its own basis
		msg.Plan, msg.Basis = types.Plan{Source: plan.Source}, nil
	}
	if err := validate(msg); err != nil {
		return nil, fmt.Errorf("%w: change the flag or the file that it comes from", err)
	}
	if msg.RaiseEvidenceAgeFrom, err = shortEvidenceAge(ctx, network); err != nil {
		return nil, err
	}
	if latest := c.standing.History.Latest(); c.Replace {
		if !latest.Phase.Pending() {
			return nil, errors.New("no plan is pending: leave --replace out")
		}
		msg.Replaces = latest.Id
	}
	title := fmt.Sprintf("Hand %s over to a new validator set", network.Chain.ID())
	if len(c.changes) > 0 {
		title = "Change the terms on which " + network.Chain.ID() + " has its validators"
	}
	summary := []string{whatChanges(c.changes), c.Summary, membersSummary}
	if !byMember {
		yield := overview.YieldChange(gather.PlanOf(c.inPower()), gather.PlanOf(msg.Plan))
		summary = []string{summary[0], summarise(network.Chain.ID(), c, plan), "This proposal fails if another plan takes effect first.", governs, yield, c.endsOverlap(plan), c.Caveat}
	}
	summary = slices.DeleteFunc(append(summary, effects(msg)...), func(sentence string) bool { return sentence == "" })
	return write(ctx, network, cmp.Or(c.Title, title), strings.Join(summary, " "), msg, c.Foreign)
}

// effects end the summary, even one that the team has written.
func effects(msg *types.MsgPlan) (sentences []string) {
	if msg.RaiseEvidenceAgeFrom != nil {
		sentences = append(sentences, "The evidence window is raised to the unbonding period, so that the old stake answers for its keys until it unbonds.")
	}
	if msg.Replaces != 0 {
		sentences = append(sentences, fmt.Sprintf("Plan %d, which is pending, is cancelled.", msg.Replaces))
	}
	return sentences
}

// validate checks a plan as its chain would.
func validate(msg *types.MsgPlan) error {
	gather.UsePrefixOf(msg.Authority)
	return msg.ValidateBasic()
}

func summarise(chain string, c Choices, plan types.Plan) string {
	rules := plan.Rules.Handoff()
	gate := fmt.Sprintf("%s of the new power is ready, or once more than two-thirds is and no more has come for %s", rules.Margin, overview.Span(rules.Patience))
	text := fmt.Sprintf("This hands %s over, with no halt, to %s. The swap happens once %s. "+
		"Until then the present validators carry on, governance can cancel, and validators with up to %s of the power may be left out if they sign a notice that they are stopping.",
		chain, c.To, cmp.Or(c.When, gate), rules.ShedCap)
	text = cmp.Or(c.Summary, text) // the team's own words do not hide what the plan costs
	if rules.ShedAfter > 0 && rules.ShedCap.Numerator > 0 {
		// A third of the voting power that the cap leaves can fork the chain.
		forking := (1 - float64(rules.ShedCap.Numerator)/float64(rules.ShedCap.Denominator)) / 3
		text += fmt.Sprintf(" Present or new validators that are only silent for %s may be left out too (shed_after). Whoever can silence that many for so long "+
			"then needs %.1f%% of the power to fork the chain, and not a third.", overview.Span(rules.ShedAfter), 100*forking)
	}
	if rules.Overlap > 0 {
		text += fmt.Sprintf(" For %s after the swap the present validators go on signing, with no say in consensus, so that linked chains can follow. "+
			"They get %s of the fees and inflation meanwhile, and their stake answers for that much longer.", overview.Span(rules.Overlap), rules.OverlapPay)
	}
	if !plan.HandoffBonus.IsZero() {
		text += fmt.Sprintf(" Those who sign the handoff share %s from the community pool.", plan.HandoffBonus)
	}
	return text
}

// shortEvidenceAge is evidence.max_age_duration, if the chain would refuse a plan for it.
func shortEvidenceAge(ctx context.Context, network gather.Network) (*time.Duration, error) {
	unbonding, err := network.Unbonding(ctx)
	if err != nil {
		return nil, err
	}
	response, err := consensustypes.NewQueryClient(network.Chain).Params(ctx, &consensustypes.QueryParamsRequest{})
	evidence := response.GetParams().GetEvidence()
	if err != nil || evidence == nil || evidence.MaxAgeDuration >= unbonding {
		return nil, err
	}
	return &evidence.MaxAgeDuration, nil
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
	if _, err := readStanding(ctx, network); err != nil {
		return nil, err
	}
	authority, err := network.Governance(ctx)
	if err != nil {
		return nil, err
	}
	return write(ctx, network, "Cancel the changeover", fmt.Sprintf("This withdraws plan %d, unless the swap comes first. The present validators carry on.", p.Plan.ID),
		&types.MsgCancel{Authority: authority, PlanId: p.Plan.ID}, nil)
}

// EndOverlap drafts the proposal that unseats the old validators before their time is up.
func EndOverlap(ctx context.Context, network gather.Network) ([]byte, error) {
	p, err := gather.New(network).Glance(ctx)
	if err != nil {
		return nil, err
	}
	if p.Overlap == nil {
		return nil, fmt.Errorf("no overlap is running on %s: see `changeover status`", p.Chain)
	}
	authority, err := network.Governance(ctx)
	if err != nil {
		return nil, err
	}
	summary := fmt.Sprintf("This ends the overlap of plan %d. A light client that has not crossed the handoff by then needs the handoff header.", p.Overlap.PlanID)
	return write(ctx, network, "End the overlap", summary, &types.MsgEndOverlap{Authority: authority, PlanId: p.Overlap.PlanID}, nil)
}

func write(ctx context.Context, network gather.Network, title, summary string, msg sdk.Msg, foreign json.RawMessage) ([]byte, error) {
	params, err := gov.NewQueryClient(network.Chain).Params(ctx, &gov.QueryParamsRequest{})
	if err != nil && !gather.NotServed(err) {
		return nil, err
	}
	file := proposal{Submission: doctor.Submission{Title: title, Summary: summary, Deposit: sdk.Coins(params.GetParams().GetMinDeposit()).String()}}
	text, err := messageCodec().MarshalInterfaceJSON(msg)
	if foreign != nil && err == nil {
		text, err = withTerms(text, foreign)
	}
	if err != nil {
		return nil, err
	}
	file.Messages = []json.RawMessage{text}
	return json.MarshalIndent(file, "", "  ")
}
