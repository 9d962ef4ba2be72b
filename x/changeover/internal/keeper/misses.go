package keeper

import (
	"errors"
	"maps"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// countMisses records the silences that the last commit ends, before they are forgotten.
func (k *Keeper) countMisses(ctx sdk.Context) error {
	return k.recordSilences(ctx, votersWhere(ctx, absent), ctx.BlockHeight()-2)
}

// recordSilences takes each to have lasted up to a height. One began with the commit before the block that noted it.
func (k *Keeper) recordSilences(ctx sdk.Context, except handoff.Set, last int64) error {
	silences, err := readBlockInfos(ctx, k.silences)
	for _, address := range slices.SortedFunc(maps.Keys(silences), handoff.Address.Compare) {
		if !except.Has(address) {
			err = errors.Join(err, k.uptime.Miss(ctx, address, silences[address].Height-1, last))
		}
	}
	return err
}

// noteSeats records when each newcomer begins to sign. Of a swap's, the changeover says that.
func (k *Keeper) noteSeats(ctx sdk.Context, given handoff.Set, changes []handoff.Member, d decision) (err error) {
	for _, m := range changes {
		if !d.swap && !given.Has(m.Address) && d.set.Has(m.Address) {
			err = errors.Join(err, k.uptime.Seat(ctx, m.Address, ctx.BlockHeight()+updateDelay))
		}
	}
	return err
}

// exportSigners adds what is on record of each signer.
func (k *Keeper) exportSigners(ctx sdk.Context, genesis types.GenesisState) (_ types.GenesisState, err error) {
	if genesis.Payroll, err = k.payroll.Export(ctx); err != nil {
		return genesis, err
	}
	if genesis.Rotations, err = k.lists.Export(ctx); err != nil {
		return genesis, err
	}
	if genesis.Profiles, genesis.Resignations, err = k.lists.Profiles.Export(ctx); err != nil {
		return genesis, err
	}
	if genesis.FormerSigners, err = k.formerSigners(ctx); err != nil {
		return genesis, err
	}
	if ctx, err = k.withInfos(ctx); err != nil {
		return genesis, err
	}
	if k.infos != nil {
		silences, err := readBlockInfos(ctx, k.silences)
		if err != nil {
			return genesis, err
		}
		if genesis.SigningInfos, err = k.infos.Export(ctx, silences); err != nil {
			return genesis, err
		}
	}
	ended, _ := ctx.CacheContext() // an export has no silences
	err = errors.Join(k.recordSilences(ended, nil, ctx.BlockHeight()-1), k.uptime.Export(ended, &genesis))
	return genesis, err
}

func (k *Keeper) importSigners(ctx sdk.Context, genesis types.GenesisState) error {
	fromOne := ctx.BlockHeight() <= 1
	err := errors.Join(k.payroll.Import(ctx, genesis.Payroll), k.lists.Import(ctx, genesis.Rotations),
		k.lists.Profiles.Import(ctx, genesis.Profiles, genesis.Resignations), k.uptime.Import(ctx, genesis, fromOne), k.rememberFormer(ctx, genesis.FormerSigners...))
	if err != nil || k.infos == nil {
		return err
	}
	return k.infos.Import(ctx, genesis.SigningInfos, fromOne)
}
