package governance

import (
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// ApprovePlan has governance approve a leg of the route, counted from 0; for the
// hub it names a consumer. A plan that is still pending is cancelled by the
// same proposal. In a run, a leg's first approval also starts its new nodes.
func (g *Governance) ApprovePlan(ctx context.Context, leg int, consumer string) error {
	before, err := g.chains.Await(ctx, func(s *types.QueryStatusResponse) bool { return int(s.Handoffs) >= leg })
	if err != nil {
		return err
	}
	msgs, err := g.proposal(ctx, before, leg, consumer)
	if err != nil {
		return err
	}
	// Fetched first, since a fault that is tied to the approval may silence the chain.
	var trusted *cmttypes.LightBlock
	if err := waiting.Persist(ctx, func() (err error) { trusted, err = g.chains.Chain.Tip(ctx); return err }); err != nil {
		return err
	}
	source := g.Scenario.Plan.Route[leg]
	if err := g.Pass(ctx, fmt.Sprintf("Hand the chain over: %s", source), msgs...); err != nil {
		return err
	}
	g.mu.Lock()
	renewed := leg < len(g.approved)
	g.approved = append(g.approved[:leg], consumer)
	g.mu.Unlock()

	status, err := g.chains.Await(ctx, func(s *types.QueryStatusResponse) bool { return s.Changeover.Id > before.Changeover.Id })
	if err != nil {
		return err
	}
	mark := record.Mark{Kind: record.PlanApproved, Height: status.Changeover.Planned.Height}
	if renewed {
		mark.Kind = record.PlanRenewed
	}
	g.Mark(mark)
	g.Narrator.Say("governance approved the plan at height %d (handoff %d: %s)", mark.Height, leg+1, source)
	return g.hooks.Approved(ctx, Approval{Leg: leg, Renewed: renewed, Header: trusted})
}

func (g *Governance) proposal(ctx context.Context, status *types.QueryStatusResponse, leg int, consumer string) ([]sdk.Msg, error) {
	if g.hooks.Instead != nil {
		return g.hooks.Instead(ctx, consumer)
	}
	rules := types.Rules{
		Patience:  max(g.Scenario.Plan.Patience, time.Nanosecond), // zero would mean the default
		ShedAfter: g.Scenario.Plan.ShedAfter,
	}
	if overlap := g.Scenario.Plan.Overlap; overlap != 0 {
		rules.Overlap = &overlap // nodes of 0.3.0 refuse the field, even at zero
	}
	plan, err := types.NewPlan(g.planTerms(leg, consumer), rules)
	if err != nil {
		return nil, err
	}
	plan.HandoffBonus = sdk.NewCoins(sdk.NewInt64Coin(g.Layout.Chain.Denom, 1_000_000))
	var msgs []sdk.Msg
	if status.Changeover.Phase.Pending() {
		msgs = append(msgs, &types.MsgCancel{Authority: g.Authority()})
	}
	return append(msgs, &types.MsgPlan{Authority: g.Authority(), Plan: plan}), nil
}

// Cancel has governance withdraw the plan.
func (g *Governance) Cancel(ctx context.Context) error {
	return g.Pass(ctx, "Cancel the changeover", &types.MsgCancel{Authority: g.Authority()})
}

// Renew has governance approve a leg's plan again, once it has approved it at all. With cancelled, it waits to
// see an earlier cancellation. Otherwise one proposal cancels and approves, so that no block comes between.
func (g *Governance) Renew(ctx context.Context, leg int, cancelled bool) error {
	var consumer string
	before, err := g.chains.Await(ctx, func(s *types.QueryStatusResponse) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		lagging := s.Changeover.Phase == types.PhaseIdle || site.Switched(s) && int(s.Handoffs) == leg
		if leg >= len(g.approved) || lagging {
			return false
		}
		consumer = g.approved[leg]
		return !cancelled || s.Changeover.Phase == types.PhaseCancelled
	})
	if err != nil {
		return err
	}
	if int(before.Handoffs) > leg {
		return errors.New("it is too late: the chain has changed hands")
	}
	if err := g.ApprovePlan(ctx, leg, consumer); err != nil {
		return err
	}
	return waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) { return g.hooks.LastSeen().Changeover.Id > before.Changeover.Id, nil })
}

func (g *Governance) planTerms(leg int, consumer string) types.Terms {
	switch g.Scenario.Plan.Route[leg] {
	case scenario.FromStaking:
		return &types.StakingTerms{}
	case scenario.FromFollow:
		return g.followTerms()
	case scenario.FromList:
		list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 4}}
		for _, node := range g.Layout.Crew(leg + 1) {
			key := types.PublicKey{Ed25519: node.ConsensusKey().PubKey().Bytes()}
			list.Validators = append(list.Validators, types.ListedValidator{Name: node.Name, PubKey: key, Power: node.Power, Payee: g.Layout.Chain.Spell(layout.Address(node.AccountKey()))})
		}
		return list
	default:
		return &providertypes.Terms{
			ConsumerId:        consumer,
			ConnectionId:      g.chains.HubLink.A.ConnectionID,
			TransferChannelId: g.chains.HubLink.Transfer.A.ID,
			RewardDenoms:      g.Layout.Chain.Denoms(),
		}
	}
}
