package wiring

import (
	"errors"
	"runtime"

	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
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

// ifBeforeModule is deferred. A query may be of a height from before the module, and SDK 0.53
// then gives it a store with nil inside, which shows only when it is read.
func ifBeforeModule(ctx sdk.Context, then func()) {
	thrown := recover()
	if _, isNil := thrown.(runtime.Error); isNil && ctx.IsCheckTx() {
		then()
	} else if thrown != nil {
		panic(thrown)
	}
}

func (c *Changeover) signingInfo(ctx sdk.Context, request *slashingtypes.QuerySigningInfoRequest) (_ *slashingtypes.QuerySigningInfoResponse, answered bool, _ error) {
	defer ifBeforeModule(ctx, func() {})
	return c.keeper.SigningInfo(ctx, request)
}

func (c *Changeover) signingInfos(ctx sdk.Context, request *slashingtypes.QuerySigningInfosRequest) (_ *slashingtypes.QuerySigningInfosResponse, answered bool, _ error) {
	defer ifBeforeModule(ctx, func() {})
	return c.keeper.SigningInfos(ctx, request)
}
