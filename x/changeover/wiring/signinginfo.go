package wiring

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/x/changeover/internal/keeper"
)

// answerForSigners has x/slashing's queries tell of those who sign, while they are not staking's. Its state is left
// alone: a key can be in both sets, and must find its own count there when the chain returns to staking.
func (c *Changeover) answerForSigners() error {
	if c.cfg.Slashing == nil {
		return nil
	}
	const service = "/cosmos.slashing.v1beta1.Query/"
	return errors.Join(answerFirst(c, service+"SigningInfo", c.signingInfo), answerFirst(c, service+"SigningInfos", c.signingInfos))
}

func (c *Changeover) signingInfo(ctx sdk.Context, request *slashingtypes.QuerySigningInfoRequest) (_ *slashingtypes.QuerySigningInfoResponse, answered bool, _ error) {
	defer keeper.IfBeforeModule(ctx, func() {})
	return c.keeper.SigningInfo(ctx, request)
}

func (c *Changeover) signingInfos(ctx sdk.Context, request *slashingtypes.QuerySigningInfosRequest) (_ *slashingtypes.QuerySigningInfosResponse, answered bool, _ error) {
	defer keeper.IfBeforeModule(ctx, func() {})
	return c.keeper.SigningInfos(ctx, request)
}
