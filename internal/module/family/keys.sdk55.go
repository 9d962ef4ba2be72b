//go:build ignore

package family

import (
	"errors"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// KeyMessages are those by which a consensus key comes into x/staking.
var KeyMessages = []sdk.Msg{&stakingtypes.MsgCreateValidator{}, &stakingtypes.MsgRotateConsPubKey{}}

// KeyIn is the key in one of the [KeyMessages], and nil for any other message.
func KeyIn(msg sdk.Msg) *codectypes.Any {
	switch msg := msg.(type) {
	case *stakingtypes.MsgCreateValidator:
		return msg.Pubkey
	case *stakingtypes.MsgRotateConsPubKey:
		return msg.NewPubkey
	}
	return nil
}

// Rotations has the keys that x/staking has given CometBFT and not yet recorded, by the addresses of those that they replace.
func Rotations(ctx sdk.Context, staking *stakingkeeper.Keeper) (map[string]cryptotypes.PubKey, error) {
	pending, err := staking.PendingConsKeyRotationUpdates(ctx, nil)
	keys := map[string]cryptotypes.PubKey{}
	for _, rotation := range pending {
		keys[string(rotation.OldPubKey.Address())] = rotation.NewPubKey
	}
	return keys, err
}

// ValidatorThatSigned finds a validator by the address of its key, or of one that it has rotated away from.
func ValidatorThatSigned(ctx sdk.Context, staking *stakingkeeper.Keeper, address sdk.ConsAddress) (stakingtypes.Validator, error) {
	validator, err := staking.GetValidatorByConsAddr(ctx, address)
	if errors.Is(err, stakingtypes.ErrNoValidatorFound) {
		return staking.ValidatorByHistoricalConsAddr(ctx, address)
	}
	return validator, err
}
