package wiring

import (
	"cmp"
	"errors"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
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

// scheduleUpgrade sends x/upgrade its message, in the name of that module's own authority.
func (c *Changeover) scheduleUpgrade(ctx sdk.Context, upgrade types.ScheduledUpgrade) error {
	msg := &upgradetypes.MsgSoftwareUpgrade{Plan: upgradetypes.Plan{Name: upgrade.Name, Height: upgrade.Height, Info: upgrade.Info}}
	ask, schedule := c.cfg.App.GRPCQueryRouter().Route("/cosmos.upgrade.v1beta1.Query/Authority"), c.cfg.App.MsgServiceRouter().Handler(msg)
	if ask == nil || schedule == nil {
		return errors.New("the chain has no x/upgrade")
	}
	answer, err := ask(ctx, &abci.RequestQuery{})
	if err != nil {
		return err
	}
	var authority upgradetypes.QueryAuthorityResponse
	if err := authority.Unmarshal(answer.Value); err != nil {
		return err
	}
	msg.Authority = family.Authority(ctx, authority.Address)
	_, err = schedule(ctx, msg)
	return err
}
