// Package modules builds the SDK's own modules, whose constructors change between releases, for our example chains and tests.
package modules

import (
	"github.com/cosmos/cosmos-sdk/codec"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// Base is what most modules are built on.
type Base struct {
	Codec    codec.Codec
	Accounts authkeeper.AccountKeeper
	Balances bankkeeper.Keeper
	Stake    *stakingkeeper.Keeper
}

// WithStakingAccounts adds the module accounts that x/staking needs to an account keeper's permissions.
func WithStakingAccounts(permissions map[string][]string) map[string][]string {
	permissions[stakingtypes.BondedPoolName] = []string{authtypes.Burner, authtypes.Staking}
	permissions[stakingtypes.NotBondedPoolName] = []string{authtypes.Burner, authtypes.Staking}
	for _, name := range stakingBurners {
		permissions[name] = []string{authtypes.Burner}
	}
	return permissions
}
