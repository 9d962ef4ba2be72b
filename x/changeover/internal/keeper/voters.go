package keeper

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Signing is the set that signs the block after the last.
func (k *Keeper) Signing(ctx sdk.Context) (handoff.Set, error) {
	activeSet, err := k.activeSet.Get(ctx)
	return types.SetOf(nextSigners(activeSet)), err
}

// VoterKey is the consensus key of a validator that signs this block, signed the last, or will sign the next.
func (k *Keeper) VoterKey(ctx context.Context, address sdk.ConsAddress) (types.PublicKey, error) {
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return types.PublicKey{}, err
	}
	if member, found := types.SetOf(activeSet.Validators).Find(types.AddressOf(address)); found {
		return types.KeyOf(member), nil
	}
	if i := slices.IndexFunc(activeSet.Departing, func(d types.DepartingValidator) bool { return bytes.Equal(d.Address, address) }); i >= 0 {
		return activeSet.Departing[i].PubKey, nil
	}
	return types.PublicKey{}, fmt.Errorf("%s is not one of the chain's validators", address)
}
