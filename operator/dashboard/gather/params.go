package gather

import (
	"context"

	"github.com/cosmos/cosmos-sdk/types/bech32"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
)

// Staking reads a chain's unbonding time and its coin.
func Staking(ctx context.Context, chain *ibcclient.Chain) (stakingtypes.Params, error) {
	response, err := stakingtypes.NewQueryClient(chain).Params(ctx, &stakingtypes.QueryParamsRequest{})
	return response.GetParams(), err
}

// Governance is the address of the chain's governance module.
func (n Network) Governance(ctx context.Context) (string, error) {
	response, err := authtypes.NewQueryClient(n.Chain).Bech32Prefix(ctx, &authtypes.Bech32PrefixRequest{})
	if err != nil {
		return "", err
	}
	return bech32.ConvertAndEncode(response.Bech32Prefix, authtypes.NewModuleAddress(govtypes.ModuleName))
}
