package family

import (
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
)

// KeyMessages are those by which a consensus key comes into x/staking.
var KeyMessages = []sdk.Msg{&stakingtypes.MsgCreateValidator{}}

// KeyIn is the key in one of the [KeyMessages], and nil for any other message.
func KeyIn(msg sdk.Msg) *codectypes.Any {
	if msg, creates := msg.(*stakingtypes.MsgCreateValidator); creates {
		return msg.Pubkey
	}
	return nil
}

// Rotations has the keys that x/staking has given CometBFT and not yet recorded, by the addresses of those that they replace.
func Rotations(sdk.Context, *stakingkeeper.Keeper) (map[string]cryptotypes.PubKey, error) {
	return map[string]cryptotypes.PubKey{}, nil
}

// ValidatorThatSigned finds a validator by the address of its key, or of one that it has rotated away from.
func ValidatorThatSigned(ctx sdk.Context, staking *stakingkeeper.Keeper, address sdk.ConsAddress) (stakingtypes.Validator, error) {
	return staking.GetValidatorByConsAddr(ctx, address)
}
