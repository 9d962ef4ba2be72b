package wiring

import (
	"cmp"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/module/family"
)

// guardParameters keeps the old stake liable, and keeps out keys that cannot be seated.
func (c *Changeover) guardParameters() error {
	return cmp.Or(
		c.guard(c.keeper.KeepLiable, &stakingtypes.MsgUpdateParams{}, &slashingtypes.MsgUpdateParams{}, &consensustypes.MsgUpdateParams{}),
		c.guard(c.keeper.RefuseOtherKeys, &consensustypes.MsgUpdateParams{}),
		c.guard(c.keeper.RefuseOtherKeys, family.KeyMessages...),
	)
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
