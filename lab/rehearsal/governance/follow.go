package governance

import (
	"context"
	"slices"
	"time"

	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

func (g *Governance) followTerms() types.Terms {
	share := func(f scenario.Fraction) types.Fraction {
		return types.Fraction{Numerator: int64(f.Numerator), Denominator: int64(f.Denominator)}
	}
	terms := g.Scenario.Follow
	return &followtypes.Terms{
		ClientId: g.chains.HubLink.A.ClientID, ChainId: g.Layout.Hub.ID,
		MinOptedIn: share(terms.MinOptedIn), PowerCap: share(terms.PowerCap), DailyTurnover: share(terms.DailyTurnover),
		Delay: terms.Delay, Step: terms.Step, MaxSilence: terms.MaxSilence,
		Pay: types.Fraction{Numerator: 1, Denominator: 4},
	}
}

// optInToFollow has all the hub's validators opt in, before the first leg that follows them. Their tags serve later ones too.
func (g *Governance) optInToFollow(ctx context.Context, leg int) error {
	if slices.Index(g.Scenario.Plan.Route, scenario.FromFollow) != leg {
		return nil
	}
	err := g.steps.Do(ctx, "opting in on the hub", g.steps.Limit(), g.Layout.Hub.Nodes[:1], func(ctx context.Context) error {
		return g.Opt(ctx, g.Layout.Hub.Founders(), true)
	})
	if err == nil {
		g.Narrator.Say("the hub's validators have opted in")
	}
	return err
}

// Opt has validators of the hub put their listings' tags in their details, or take them out.
func (g *Governance) Opt(ctx context.Context, validators []*layout.Process, in bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(optInsAtOnce)
	for _, validator := range validators {
		group.Go(func() error {
			entry, err := g.Layout.Listing(validator)
			if err != nil {
				return err
			}
			said := staking.Description{Moniker: validator.Name, Details: "Validating since genesis."}
			if in {
				said.Details += " " + entry.Message().Tag()
			}
			return g.chains.AsHubOperator(ctx, validator, staking.NewMsgEditValidator(entry.Operator, said, nil, nil))
		})
	}
	return group.Wait()
}

// HandOverHub takes the hub itself through a changeover, and returns once its new set has committed a block.
func (g *Governance) HandOverHub(ctx context.Context, to types.Terms) error {
	status := func() (*types.QueryStatusResponse, error) {
		return types.NewQueryClient(g.chains.Hub).Status(ctx, &types.QueryStatusRequest{})
	}
	var before *types.QueryStatusResponse
	if err := waiting.Persist(ctx, func() (err error) { before, err = status(); return err }); err != nil {
		return err
	}
	plan, err := types.NewPlan(to, types.Rules{Patience: max(g.Scenario.Plan.Patience, time.Nanosecond)})
	if err != nil {
		return err
	}
	hub := electorate{g.Layout.Hub, g.chains.Hub, g.chains.HubHolder}
	if err := hub.pass(ctx, "Hand the hub over", &types.MsgPlan{Authority: hub.authority(), Plan: plan}); err != nil {
		return err
	}
	return waiting.Poll(ctx, 250*time.Millisecond, func() (bool, error) {
		now, err := status()
		done := err == nil && now.Handoffs > before.Handoffs && site.Switched(now)
		if done {
			g.Narrator.Say("the hub changed hands at its height %d", now.Changeover.HandoffHeight)
		}
		return done, nil
	})
}
