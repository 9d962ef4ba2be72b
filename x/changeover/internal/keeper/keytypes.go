package keeper

import (
	"slices"

	"github.com/cosmos/cosmos-sdk/baseapp"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/types"
)

// RefuseOtherKeys wraps the handler of a message that may bring in a consensus key, or allow a type of key.
func (k *Keeper) RefuseOtherKeys(handle baseapp.MsgServiceHandler) baseapp.MsgServiceHandler {
	return func(ctx sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
		brought, err := k.keyTypesBroughtBy(ctx, msg)
		if err != nil {
			return nil, err
		}
		if err := types.CheckKeyType(brought...); err != nil {
			return nil, sdkerrors.ErrInvalidRequest.Wrap(err.Error())
		}
		return handle(ctx, msg)
	}
}

func (k *Keeper) keyTypesBroughtBy(ctx sdk.Context, msg sdk.Msg) ([]string, error) {
	if update, updates := msg.(*consensustypes.MsgUpdateParams); updates {
		allowed, err := k.allowedKeyTypes(ctx)
		return slices.DeleteFunc(slices.Clone(update.Validator.GetPubKeyTypes()), func(name string) bool { return slices.Contains(allowed, name) }), err
	}
	if packed := family.KeyIn(msg); packed != nil {
		if key, isKey := packed.GetCachedValue().(cryptotypes.PubKey); isKey {
			return []string{key.Type()}, nil
		}
	}
	return nil, nil
}

// checkKeyTypes refuses a plan by the consensus parameters, and not by who is bonded, which one validator could change.
func (k *Keeper) checkKeyTypes(ctx sdk.Context) error {
	allowed, err := k.allowedKeyTypes(ctx)
	if err != nil {
		return err
	}
	if err := types.CheckKeyType(allowed...); err != nil {
		return types.ErrInvalidPlan.Wrapf("%s: first take it out of the consensus parameter validator.pub_key_types", err)
	}
	return nil
}

func (k *Keeper) allowedKeyTypes(ctx sdk.Context) ([]string, error) {
	params, err := k.consensusParams.Get(ctx)
	return params.Validator.GetPubKeyTypes(), err
}
