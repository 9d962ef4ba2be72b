package genesis

import (
	"encoding/json"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
)

// accountsAndStake lists a chain's accounts, from a number on, their balances, and its validators.
func (f Founding) accountsAndStake(firstNumber uint64) (settings, error) {
	validators, delegations, err := f.stake()
	if err != nil {
		return nil, err
	}
	pool := f.Spell(authtypes.NewModuleAddress(stakingtypes.NotBondedPoolName))
	balances := []*banktypes.Balance{{Address: pool, Coins: sdk.NewCoins(sdk.NewCoin(f.Denom, f.Staked()))}}
	var accounts []proto.Message
	for i, account := range f.Accounts {
		accounts = append(accounts, &authtypes.BaseAccount{Address: account.Address, AccountNumber: firstNumber + uint64(i)})
		balances = append(balances, &banktypes.Balance{Address: account.Address, Coins: account.Coins})
	}
	for _, balance := range f.Balances {
		balances = append(balances, &balance)
	}
	registry := codectypes.NewInterfaceRegistry()
	std.RegisterInterfaces(registry)
	authtypes.RegisterInterfaces(registry)
	cdc := codec.NewProtoCodec(registry)
	return settings{
		"auth.accounts":       also{more: protoList[proto.Message]{accounts, cdc.MarshalInterfaceJSON}},
		"bank.balances":       also{more: protoList[*banktypes.Balance]{balances, cdc.MarshalJSON}},
		"bank.supply":         []any{}, // the bank adds it up
		"staking.validators":  protoList[*stakingtypes.Validator]{validators, cdc.MarshalJSON},
		"staking.delegations": protoList[*stakingtypes.Delegation]{delegations, cdc.MarshalJSON},
	}, nil
}

// stake lists the validators as not yet bonded, so that the staking module bonds them itself, and tells the other modules.
func (f Founding) stake() (validators []*stakingtypes.Validator, delegations []*stakingtypes.Delegation, _ error) {
	for _, v := range f.Validators {
		validator, err := v.Unstaked()
		if err != nil {
			return nil, nil, err
		}
		validator.Tokens, validator.DelegatorShares = v.Tokens, v.Tokens.ToLegacyDec()
		validators = append(validators, &validator)
		delegations = append(delegations,
			new(stakingtypes.NewDelegation(v.Owner, v.Operator, v.OwnStake().ToLegacyDec())),
			new(stakingtypes.NewDelegation(f.Holder, v.Operator, v.Tokens.Sub(v.OwnStake()).ToLegacyDec())))
	}
	return validators, delegations, nil
}

// Unstaked is the validator as x/staking keeps it, before any delegation.
func (v Validator) Unstaked() (stakingtypes.Validator, error) {
	validator, err := stakingtypes.NewValidator(v.Operator, &ed25519.PubKey{Key: v.Key}, stakingtypes.Description{Moniker: v.Name})
	validator.Commission = stakingtypes.NewCommission(math.LegacyNewDecWithPrec(5, 2), math.LegacyOneDec(), math.LegacyOneDec())
	return validator, err
}

// protoList is a list of messages that encoding/json leaves to the SDK's codec.
type protoList[M proto.Message] struct {
	items   []M
	marshal func(proto.Message) ([]byte, error)
}

func (l protoList[M]) MarshalJSON() (_ []byte, err error) {
	items := make([]json.RawMessage, len(l.items))
	for i, item := range l.items {
		if items[i], err = l.marshal(item); err != nil {
			return nil, err
		}
	}
	return json.Marshal(items)
}
