package wiring

import (
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/family"
)

// guardParameters keeps the old stake liable, and keeps out keys that cannot be seated.
// It wraps the handlers in the router's own map, since governance,
// authz, groups and contracts all go by that, and the router lets nobody replace a route.
func (c *Changeover) guardParameters() error {
	routes, err := cosmos.MsgRoutes(c.cfg.App.MsgServiceRouter())
	if err != nil {
		return err
	}
	guard := func(wrap func(baseapp.MsgServiceHandler) baseapp.MsgServiceHandler, messages ...sdk.Msg) {
		for _, msg := range messages {
			if handle := routes[sdk.MsgTypeURL(msg)]; handle != nil {
				routes[sdk.MsgTypeURL(msg)] = wrap(handle)
			} else {
				routes[sdk.MsgTypeURL(msg)] = unrouted
			}
		}
	}
	guard(c.keeper.KeepLiable, &stakingtypes.MsgUpdateParams{}, &slashingtypes.MsgUpdateParams{}, &consensustypes.MsgUpdateParams{})
	guard(c.keeper.RefuseOtherKeys, &consensustypes.MsgUpdateParams{})
	guard(c.keeper.RefuseOtherKeys, family.KeyMessages...)
	return nil
}

// unrouted takes a route that the application has left empty. The SDK then refuses to register it later, when it would go unguarded.
func unrouted(_ sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
	return nil, sdkerrors.ErrUnknownRequest.Wrapf("no handler of %s was registered before Changeover.Load", sdk.MsgTypeURL(msg))
}

// findUpgrades looks x/upgrade's query up once, since the SDK's own `start` writes to the router's map while blocks run.
func (c *Changeover) findUpgrades() {
	c.currentUpgrade = c.cfg.App.GRPCQueryRouter().Route("/cosmos.upgrade.v1beta1.Query/CurrentPlan")
}

// nextUpgrade asks x/upgrade by its query, since an application need not pass its keeper in.
func (c *Changeover) nextUpgrade(ctx sdk.Context) (height int64, _ error) {
	if c.currentUpgrade == nil {
		return 0, nil
	}
	answer, err := c.currentUpgrade(ctx, &abci.RequestQuery{})
	if err != nil {
		return 0, err
	}
	var current upgradetypes.QueryCurrentPlanResponse
	if err := current.Unmarshal(answer.Value); err != nil || current.Plan == nil {
		return 0, err
	}
	return current.Plan.Height, nil
}
