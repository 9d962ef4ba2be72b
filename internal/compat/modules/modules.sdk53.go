package modules

import (
	"github.com/cosmos/cosmos-sdk/x/auth"
	"github.com/cosmos/cosmos-sdk/x/bank"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/gov"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	"github.com/cosmos/cosmos-sdk/x/mint"
	mintkeeper "github.com/cosmos/cosmos-sdk/x/mint/keeper"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
)

var stakingBurners []string

// Auth is x/auth.
func (b Base) Auth() auth.AppModule { return auth.NewAppModule(b.Codec, b.Accounts, nil, nil) }

// Bank is x/bank.
func (b Base) Bank() bank.AppModule { return bank.NewAppModule(b.Codec, b.Balances, b.Accounts, nil) }

// Staking is x/staking.
func (b Base) Staking() staking.AppModule {
	return staking.NewAppModule(b.Codec, b.Stake, b.Accounts, b.Balances, nil)
}

// Mint is x/mint.
func (b Base) Mint(keeper mintkeeper.Keeper) mint.AppModule {
	return mint.NewAppModule(b.Codec, keeper, b.Accounts, nil, nil)
}

// Distribution is x/distribution.
func (b Base) Distribution(keeper distrkeeper.Keeper) distribution.AppModule {
	return distribution.NewAppModule(b.Codec, keeper, b.Accounts, b.Balances, b.Stake, nil)
}

// Slashing is x/slashing.
func (b Base) Slashing(keeper slashingkeeper.Keeper) slashing.AppModule {
	return slashing.NewAppModule(b.Codec, keeper, b.Accounts, b.Balances, b.Stake, nil, b.Codec.InterfaceRegistry())
}

// Gov is x/gov.
func (b Base) Gov(keeper *govkeeper.Keeper) gov.AppModule {
	return gov.NewAppModule(b.Codec, keeper, b.Accounts, b.Balances, nil)
}
