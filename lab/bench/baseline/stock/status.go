package stock

import (
	"context"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

// armedBlocks is how long before the upgrade the links begin to be probed.
const armedBlocks = 3

// status says where the upgrade stands in the words by which a rehearsal times its load, probes and
// faults. It is an instrument: it only reads x/upgrade's state, and no block depends on it.
type status struct {
	types.UnimplementedQueryServer
	app *larkspur.App
}

func serveStatus(app *larkspur.App) {
	types.RegisterQueryServer(app.GRPCQueryRouter(), &status{app: app})
}

func (s *status) Status(ctx context.Context, _ *types.QueryStatusRequest) (*types.QueryStatusResponse, error) {
	answer := &types.QueryStatusResponse{Height: sdk.UnwrapSDKContext(ctx).BlockHeight()}
	upgrade, err := s.app.UpgradeKeeper.GetDoneHeight(ctx, UpgradeName)
	if plan, none := s.app.UpgradeKeeper.GetUpgradePlan(ctx); none == nil {
		upgrade = plan.Height
	}
	if err != nil || upgrade == 0 {
		return answer, err
	}
	// State does not say when the upgrade was approved. Those who care are asking as it happens.
	c := &answer.Changeover
	c.Id, c.Planned.Height, c.HandoffHeight = 1, answer.Height, upgrade+1
	switch {
	case answer.Height > c.HandoffHeight:
		c.Phase, answer.Handoffs = types.PhaseSwitched, 1
	case answer.Height >= upgrade:
		c.Phase, answer.Handoffs = types.PhaseCommitted, 1
	case answer.Height >= upgrade-armedBlocks:
		c.Phase = types.PhaseArmed
	default:
		c.Phase = types.PhasePlanned
	}
	return answer, nil
}

func (s *status) History(ctx context.Context, _ *types.QueryHistoryRequest) (*types.QueryHistoryResponse, error) {
	now, err := s.Status(ctx, nil)
	if now.Changeover.Id == 0 {
		return &types.QueryHistoryResponse{}, err
	}
	return &types.QueryHistoryResponse{Changeovers: []types.Changeover{now.Changeover}}, err
}
