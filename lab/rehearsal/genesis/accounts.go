package genesis

import (
	"encoding/json"
	"slices"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
)

// funds is each account's balance: more than any run can spend.
var funds = math.NewIntWithDecimal(1, 16)

// accountsAndStake lists a chain's accounts, their balances, and its validators.
func (b Builder) accountsAndStake(chain layout.Chain) (settings, error) {
	addresses, err := b.funded(chain)
	if err != nil {
		return nil, err
	}
	holder := layout.Address(b.Layout.HolderKey())
	validators, delegations, staked, err := stake(chain, holder)
	if err != nil {
		return nil, err
	}
	balance := func(address sdk.AccAddress, amount math.Int) *banktypes.Balance {
		return &banktypes.Balance{Address: address.String(), Coins: sdk.NewCoins(sdk.NewCoin(chain.Denom, amount))}
	}

	// The holder's spare funds are what churn delegates, while what it undelegates stays locked.
	balances := []*banktypes.Balance{
		balance(holder, funds.Add(staked.MulRaw(10_000))),
		balance(authtypes.NewModuleAddress(stakingtypes.NotBondedPoolName), staked),
	}
	accounts := []proto.Message{authtypes.NewBaseAccount(holder, nil, 0, 0)}
	for _, address := range addresses {
		accounts = append(accounts, authtypes.NewBaseAccount(address, nil, uint64(len(accounts)), 0))
		balances = append(balances, balance(address, funds))
	}
	cdc := larkspur.Encoding().Codec
	return settings{
		"auth.accounts":       protoList[proto.Message]{accounts, cdc.MarshalInterfaceJSON},
		"bank.balances":       protoList[*banktypes.Balance]{balances, cdc.MarshalJSON},
		"staking.validators":  protoList[*stakingtypes.Validator]{validators, cdc.MarshalJSON},
		"staking.delegations": protoList[*stakingtypes.Delegation]{delegations, cdc.MarshalJSON},
	}, nil
}

// funded lists everyone but the holder who signs anything on a chain.
func (b Builder) funded(chain layout.Chain) ([]sdk.AccAddress, error) {
	l := b.Layout
	_, guest, err := l.Guest()
	if err != nil {
		return nil, err
	}
	addresses := []sdk.AccAddress{layout.Address(guest)}
	for _, p := range slices.Concat(chain.Founders(), l.Role(layout.Relayer, layout.Courier)) {
		addresses = append(addresses, layout.Address(p.AccountKey()))
	}
	if chain.ID == l.Chain.ID {
		for _, stranger := range l.Role(layout.Stranger) {
			addresses = append(addresses, layout.Address(stranger.AccountKey()), layout.Address(stranger.SpareAccountKey()))
		}
	}
	isEnd := func(counterparty layout.Chain) bool { return chain.ID == l.Chain.ID || chain.ID == counterparty.ID }
	if isEnd(l.Hub) {
		addresses = append(addresses, layout.Address(l.OpenerKey(l.Hub.ID)))
	}
	for i, link := range l.Links {
		if isEnd(link) {
			addresses = append(addresses, layout.Address(l.OpenerKey(link.ID)))
			addresses = append(addresses, load.Wallets(uint64(l.Seed), i)...)
		}
	}
	return addresses, nil
}

// stake gives each founder its power: a hundredth from its operator, and the
// rest from the holder. They are listed as not yet bonded, so that the staking
// module bonds them itself, and tells the other modules.
func stake(chain layout.Chain, holder sdk.AccAddress) (validators []*stakingtypes.Validator, delegations []*stakingtypes.Delegation, total math.Int, err error) {
	total = math.ZeroInt()
	for _, node := range chain.Founders() {
		operator := node.Operator().String()
		key := &ed25519.PubKey{Key: node.ConsensusKey().PubKey().Bytes()}
		validator, err := stakingtypes.NewValidator(operator, key, stakingtypes.Description{Moniker: node.Name})
		if err != nil {
			return nil, nil, total, err
		}
		tokens := sdk.TokensFromConsensusPower(node.GenesisPower, sdk.DefaultPowerReduction)
		validator.Tokens, validator.DelegatorShares = tokens, tokens.ToLegacyDec()
		validator.Commission = stakingtypes.NewCommission(math.LegacyNewDecWithPrec(5, 2), math.LegacyOneDec(), math.LegacyOneDec())
		own := tokens.QuoRaw(100)

		validators = append(validators, &validator)
		delegations = append(delegations,
			new(stakingtypes.NewDelegation(sdk.AccAddress(node.Operator()).String(), operator, own.ToLegacyDec())),
			new(stakingtypes.NewDelegation(holder.String(), operator, tokens.Sub(own).ToLegacyDec())))
		total = total.Add(tokens)
	}
	return validators, delegations, total, nil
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
