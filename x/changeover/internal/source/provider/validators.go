package provider

import (
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	changeover "example.org/changeover/x/changeover/types"
)

// listed gives the provider's validators whose absences are counted.
func (k *Keeper) listed(ctx sdk.Context) (validators []abci.ValidatorUpdate, err error) {
	err = k.consumer.validators.Walk(ctx, nil, func(_ []byte, validator ccv.Validator) (bool, error) {
		var key cryptotypes.PubKey
		if err := k.codec.UnpackAny(validator.Pubkey, &key); err != nil {
			return true, err
		}
		public, err := cryptocodec.ToCmtProtoPublicKey(key)
		validators = append(validators, abci.ValidatorUpdate{PubKey: public, Power: validator.Power})
		return false, err
	})
	return validators, err
}

// listValidators keeps that list in step with CometBFT's.
func (k *Keeper) listValidators(ctx sdk.Context, set handoff.Set) error {
	known, err := k.listed(ctx)
	if err != nil {
		return err
	}
	for _, change := range changeover.UpdatesOf(handoff.NewSet(changeover.ChangesOf(known)...).ChangesTo(set)) {
		if err := k.relist(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) relist(ctx sdk.Context, change abci.ValidatorUpdate) error {
	key, err := cryptocodec.FromCmtProtoPublicKey(change.PubKey)
	if err != nil {
		return err
	}
	address := sdk.ConsAddress(key.Address())
	if change.Power == 0 {
		return k.consumer.validators.Remove(ctx, address)
	}
	known, err := k.consumer.validators.Has(ctx, address)
	if err == nil && !known {
		err = errors.Join(k.downtime.Start(ctx, address), k.consumer.reported.Remove(ctx, address))
	}
	if err != nil {
		return err
	}
	packed, err := codectypes.NewAnyWithValue(key)
	if err != nil {
		return err
	}
	return k.consumer.validators.Set(ctx, address, ccv.Validator{Address: address, Power: change.Power, Pubkey: packed})
}
