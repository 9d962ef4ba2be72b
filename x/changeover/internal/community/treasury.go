package community

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
)

// Treasury is the module account for the fees that no signer is paid. With none, they stay in the fee collector.
type Treasury struct {
	Account string
	Bank    bankkeeper.Keeper
}

// Collect empties the fee collector into it, as far as the bank allows.
func (t Treasury) Collect(ctx sdk.Context) error {
	if t.Account == "" {
		return nil
	}
	fees := t.Bank.GetAllBalances(ctx, authtypes.NewModuleAddress(authtypes.FeeCollectorName))
	Move(ctx, t.Bank, authtypes.FeeCollectorName, t.Account, fees)
	return nil
}
