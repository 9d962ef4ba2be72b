package follow

import (
	"errors"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/follow/types"
)

// restore counts blocks afresh, since heights may have begun again. It removes nothing: an
// upgrade calls it with no state for a chain that took this source in by swapping binaries.
func (k *Keeper) restore(ctx sdk.Context, state types.GenesisState) (err error) {
	for _, proofs := range state.Proofs {
		id := providerID(proofs.Provider.ClientId, proofs.Provider.ChainId)
		if proofs.Provider.Waiting != nil {
			proofs.Provider.Waiting.Proven.Height = ctx.BlockHeight()
		}
		err = errors.Join(err, k.providers.Set(ctx, id, proofs.Provider))
		for _, entry := range proofs.Entries {
			err = errors.Join(err, k.entries.Set(ctx, collections.Join(id, entry.Operator), entry))
		}
		for _, entry := range proofs.Waiting {
			entry.Proven.Height = ctx.BlockHeight()
			err = errors.Join(err, k.waiting.Set(ctx, collections.Join(id, entry.Operator), entry))
		}
	}
	for _, seating := range state.Seatings {
		err = errors.Join(err, k.seatings.Set(ctx, seating.InPower, seating))
	}
	if pace := state.Pace; pace != nil {
		pace.Judged.Height, pace.Missed = ctx.BlockHeight(), nil
		err = errors.Join(err, k.pace.Set(ctx, *pace))
	}
	for _, binding := range state.Bindings {
		err = errors.Join(err, k.bindings.Set(ctx, binding.Address, binding))
	}
	for _, listing := range state.Listings {
		err = errors.Join(err, k.listings.Set(ctx, listing.Tag(), listing))
	}
	return err
}

func (k *Keeper) export(ctx sdk.Context) (state types.GenesisState, _ error) {
	providers, err := values(ctx, k.providers, nil)
	if err != nil {
		return state, err
	}
	for _, provider := range providers {
		id := providerID(provider.ClientId, provider.ChainId)
		entries, entriesErr := entriesOf(ctx, k.entries, id)
		waiting, err := entriesOf(ctx, k.waiting, id)
		if err = errors.Join(err, entriesErr); err != nil {
			return state, err
		}
		state.Proofs = append(state.Proofs, types.GenesisState_Proofs{Provider: provider, Entries: entries, Waiting: waiting})
	}
	if pace, err := k.pace.Get(ctx); err == nil {
		state.Pace = &pace
	} else if !errors.Is(err, collections.ErrNotFound) {
		return state, err
	}
	if state.Seatings, err = k.allSeatings(ctx); err != nil {
		return state, err
	}
	if state.Bindings, err = values(ctx, k.bindings, nil); err != nil {
		return state, err
	}
	state.Listings, err = values(ctx, k.listings, nil)
	return state, err
}
