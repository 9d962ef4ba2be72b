package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// exportSigners adds what is on record of each signer.
func (k *Keeper) exportSigners(ctx sdk.Context, genesis types.GenesisState) (_ types.GenesisState, err error) {
	genesis.Payroll, err = k.payroll.Export(ctx)
	return genesis, err
}

func (k *Keeper) importSigners(ctx sdk.Context, genesis types.GenesisState) error {
	return k.payroll.Import(ctx, genesis.Payroll)
}
