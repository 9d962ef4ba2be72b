package gather

import (
	"context"
	"errors"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/x/changeover/types"
)

// Staking reads a chain's unbonding time and its coin.
func Staking(ctx context.Context, chain *ibcclient.Chain) (stakingtypes.Params, error) {
	response, err := stakingtypes.NewQueryClient(chain).Params(ctx, &stakingtypes.QueryParamsRequest{})
	return response.GetParams(), err
}

// NotServed reports whether a query failed because the chain lacks its module. The SDK gives the same code to one that its module has failed.
func NotServed(err error) bool {
	return errors.Is(err, sdkerrors.ErrUnknownRequest) && strings.Contains(err.Error(), "unknown query path")
}

// Unbonding is how long the chain's old validators answer for what they signed.
func (n Network) Unbonding(ctx context.Context) (time.Duration, error) {
	status, err := types.NewQueryClient(n.Chain).Status(ctx, &types.QueryStatusRequest{})
	if err != nil || status.UnbondingTime > 0 { // an earlier release does not say, and has only staking
		return status.GetUnbondingTime(), err
	}
	staking, err := Staking(ctx, n.Chain)
	return staking.UnbondingTime, err
}

// UsePrefixOf has the module's types read addresses with the prefix of this one. They go by the SDK's, which is global to the process.
func UsePrefixOf(address string) {
	if prefix, _, err := bech32.DecodeAndConvert(address); err == nil && prefix != sdk.GetConfig().GetBech32AccountAddrPrefix() {
		sdk.GetConfig().SetBech32PrefixForAccount(prefix, prefix+sdk.PrefixPublic)
	}
}

// Governance is the address that may plan a changeover. In an earlier release, which does not say, it is x/gov's.
func (n Network) Governance(ctx context.Context) (string, error) {
	status, err := types.NewQueryClient(n.Chain).Status(ctx, &types.QueryStatusRequest{})
	if err != nil || status.Authority != "" {
		return status.GetAuthority(), err
	}
	response, err := authtypes.NewQueryClient(n.Chain).Bech32Prefix(ctx, &authtypes.Bech32PrefixRequest{})
	if err != nil {
		return "", err
	}
	return bech32.ConvertAndEncode(response.Bech32Prefix, authtypes.NewModuleAddress(govtypes.ModuleName))
}
