package view

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"cosmossdk.io/math"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// A stand-in is a validator that the view makes up for a signer that x/staking does not answer for.
// Nobody has the key of its operator address, so nobody can register that and be given delegations.

// standInMark begins that address in bech32, after any prefix, and standInBytes are the same bits.
const standInMark = "1n0stake0"

var standInBytes = []byte{0x9b, 0xe0, 0xbe, 0xdb, 0x2f}

// never is how the SDK writes a time that has not come up.
var never = time.Unix(0, 0).UTC()

// operatorFor is the stand-in's address of whoever began with a key. It outlasts rotations, so that monitors follow those.
func operatorFor(firstKey handoff.Address) []byte {
	return append(bytes.Clone(standInBytes), firstKey[:len(firstKey)-len(standInBytes)]...)
}

// retiredOperatorFor is that of a key whose holder has gone on with another.
func retiredOperatorFor(key handoff.Address) []byte {
	hash := sha256.Sum256(key[:])
	return operatorFor(handoff.Address(hash[:len(key)]))
}

// addressBytes reads bech32 with any prefix. It is nil for anything else.
func addressBytes(address string) []byte {
	_, raw, _ := bech32.DecodeAndConvert(address)
	return raw
}

func isStandIn(address string) bool { return bytes.HasPrefix(addressBytes(address), standInBytes) }

// standIn takes all that its delegators would earn, so no wallet shows a yield for it.
func standIn(operator string, key types.PublicKey, description stakingtypes.Description, consensusAddress string) (stakingtypes.Validator, error) {
	sdkKey, err := cryptocodec.FromCmtProtoPublicKey(key.Comet())
	if err != nil {
		return stakingtypes.Validator{}, err
	}
	packed, err := codectypes.NewAnyWithValue(sdkKey)
	description.Moniker = cmp.Or(description.Moniker, consensusAddress)
	return withPower(stakingtypes.Validator{
		OperatorAddress: operator, ConsensusPubkey: packed, Status: stakingtypes.Unbonded, Description: description, UnbondingTime: never,
		Commission:        stakingtypes.NewCommission(math.LegacyOneDec(), math.LegacyOneDec(), math.LegacyZeroDec()),
		MinSelfDelegation: math.ZeroInt(),
	}, 0), err
}

// withPower gives a validator the tokens that a voting power usually takes.
func withPower(validator stakingtypes.Validator, power int64) stakingtypes.Validator {
	validator.Tokens = sdk.TokensFromConsensusPower(power, sdk.DefaultPowerReduction)
	validator.DelegatorShares = math.LegacyNewDecFromInt(validator.Tokens)
	return validator
}

// keyOf fails for a type of key with which the module lets nobody sign.
func keyOf(validator stakingtypes.Validator) (_ handoff.Address, known bool) {
	var (
		edKey   ed25519.PubKey
		secpKey secp256k1.PubKey
		key     types.PublicKey
	)
	switch packed := validator.ConsensusPubkey; {
	case packed == nil:
	case packed.TypeUrl == sdk.MsgTypeURL(&edKey) && edKey.Unmarshal(packed.Value) == nil:
		key.Ed25519 = edKey.Key
	case packed.TypeUrl == sdk.MsgTypeURL(&secpKey) && secpKey.Unmarshal(packed.Value) == nil:
		key.Secp256K1 = secpKey.Key
	}
	return addressOf(key), key.Size() > 0
}

func addressOf(key types.PublicKey) handoff.Address { return types.MemberOf(key, 0).Address }
